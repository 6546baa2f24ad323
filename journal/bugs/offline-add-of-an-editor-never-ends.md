# An add that an editor asked for offline never ended

**Found by** fresh seeds from 560000000, of which over 30 ended with a change still waiting. Seeds 560000251 and 560015222 were traced.

**Cause.** An add waits for its group's share, which does nothing without a session, and a new session did not wake it. An admin's share was woken by chance, when its first board's renewal ended. Other members need no renewal, so theirs had ended offline.
The add was never signed, and so never refused. A sync waited for it.

**Fix.** A new session wakes every group that has a share waiting. It costs nothing.

**Test.** `an_add_that_an_editor_asks_for_before_it_has_connected_is_refused`.

## Still open

The sweep had 45 failing seeds, of which 40 pass with this fix. In 560010255, 560015049, 560015103 and 560015830 a change of the group's founder still waits. In 560001371 a newcomer is given deleted text. None of the five is fully traced. In 560015103 an add waits while its device slowly uploads a blob, and in 560015830 the device is still downloading on a narrow line.
