# Large epochs and Welcomes could overflow a trunk

**Found by** a model that read the relay while it [limited what devices can ask](../asking-too-much.md). It stayed open in 0.4.0.

**How it showed.** In a test, an owner went on sending pages of epochs and Welcomes to a gateway whose trunk was backed up. A trunk that overflows closes, and every session on it starts again. That has not been seen on the real programs.

**Cause.** Records and directories are refused with "ask again" in that state, but epochs are served by other code, which had only a budget of bytes a second for the whole node.

**Fix.** A page of over 16 KiB, and any Welcome, stays owed until its session's trunk has room. Other sessions are served meanwhile.

| Option | Why not |
|---|---|
| Refuse, as for records | Many pages are owed without a request, so nobody would ask again. |
| Pause the group's pages | One slow gateway would hold up the group's devices at all the others. |
| Hold small pages too | A storm of readers keeps a trunk near its mark, so routine changes would wait for the storm. |

**Tests.** The three with `backed_up_trunk` in their names, in `crates/relay/tests/epochs/serving.rs`. The two about waiting failed before the fix.

**Cost.** A page that is held is read twice, and goes out up to 100 ms after there is room.
