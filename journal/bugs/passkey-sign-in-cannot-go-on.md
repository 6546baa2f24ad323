# A passkey could not finish a sign-in that was cut short

**Found by** a model tester, on the real programs.

**How it showed.** The app ignored the link, and asked for the recovery key.

**Cause.** It read the link only while there was no session.

**Fix.** The link asks for the passkey again while the device still needs the key.

**Tests.** "a passkey and its link sign a user in once the browser’s data is gone, also at a second try", in `web/tests/secrets.test.ts`.
