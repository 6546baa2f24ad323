# `add()` just after `connect()` overtook a deletion, and the newcomer read the deleted text

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** A writer deleted text while disconnected, and called `connect()` and `add()`. The newcomer got the text.

**Cause.** A provider sends such edits only when the host has answered its `open`, and the call was posted before that.

**Fix.** The host knows that those edits are coming. It holds back the tab's changes, exports, versions and restores until they have, in their order.

**Test.** "a call just after connect() comes after the edits that waited for that", in `web/tests/saving.test.ts`.

**Cost.** One exchange between tab and host, in that case only.
