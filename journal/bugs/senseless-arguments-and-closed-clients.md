# The package took senseless arguments, and a closed client kept things

**Found by** model testers of 0.5.0, and then by going through every public call.

**Arguments.** WebAssembly's glue converts whatever it is given. `createInvite(role, NaN)` made a link that had expired, and `dismissChange(NaN)` meant change 0. Two were worse:
`Tessellate.erase('other')` found no `name` in the string and erased the default device, and `signOut({ discardUnsaved: 'false' })` discarded.
Each public call now checks the kinds of its arguments in the page, before anything is sent (`web/client/src/arguments.ts`). What they mean is still the core's to check.
The test fails for a new method with a required parameter that is not in its table.

**A closed client.** A provider that the app had not destroyed stayed reachable from a `pagehide` listener, from a module's set of subdocument watchers, and from the client's views, and with it its document.
A provider that was made after the end started a timer that nothing stopped, and so did any awareness update. The host went on waiting for attachments on behalf of tabs that had gone.
Each of these now ends with the client, whether it is closed or signed out.

**Tests.** `web/tests/arguments.test.ts`, and `web/tests/closing.test.ts`, which collects garbage and asks weak references what is left.
