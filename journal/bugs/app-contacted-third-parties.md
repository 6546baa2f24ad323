# The app contacted third parties

**Found by** a model tester of 9551f289, whose part was the whiteboard app in Chromium. We found the second and third rows by reading Excalidraw for more of the kind.

| How it showed | Cause | Fix |
|---|---|---|
| When the site did not deliver a font, the page asked a public host for it. Fonts come in parts by script, so that told the host what scripts the board has. | Excalidraw adds that host behind any path that an app gives it. | The build takes the fallback out, and fails if it cannot find it. |
| Any editor could make the others' browsers run a page that calls home. | Excalidraw runs the HTML in an `iframe` element, whatever `validateEmbeddable` says. | That HTML is dropped from every element that is drawn, pasted or dropped. |
| A drawing could give an address in place of an image's bytes, and the app fetched it. | It reads files by `fetch`. | Such a file is left out, and its image is a placeholder. |

A content security policy now refuses whatever else a dependency may ask for. It would not have been enough alone, since it does not govern the connection that a page can ask for ahead of time.
Chromium even connects to the host of a frame that the policy then refuses, as our stand-in for the third party showed.

**What the policy leaves open.** It allows WebSockets to any host. A worker that is started from memory inherits the page's policy, and a list of today's nodes would cut it off from those that a relay adds later.

**Tests.** `web/tests/third-parties.test.ts`. It drops every request to another host in the browser, and a server on loopback plays the third party. The tests' Chromium also resolves no names.
