# A version's preview showed a grey box for good

**Found by** a model tester of 230106d0, in Chromium.

**Cause.** The preview waits 5 s for images, draws what it has, and never drew again.

**Fix.** If an image was missing, it draws again once no image is on its way.

**Test.** `a preview gets an image that comes late`, in Chromium.

The same tester found two sentences false, which are rewritten: the reasons why links end left out their maker's demotion, and the first screen said that the recovery key brings back all boards by itself.

Offline, a version that the device lacked said only "Loading…". It now says that it waits for a connection.
