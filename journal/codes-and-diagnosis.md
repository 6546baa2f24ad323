# One set of codes, and a diagnosis in the core

The npm package had seven codes, all about starting and ending a device. An app that wanted to tell a last admin from an expired link had to match English words.
Only the command line could say why it was waiting, from its own reading of the connection and the groups.

## Codes

Five types say no: the device's errors, membership's, a group's reasons, a relay's refusals and a device's standing. They overlap, so we map them all to one `Code` in the core.
The matches have no default arm, so a new reason does not compile until it has a code. A test checks that the manual and the package's type name every code.

A refused change is stored as its words, inside rows that have later fields.

| Option | Against it |
|---|---|
| Store the code beside the words. | Two tables change their format, and refusals that earlier releases stored would still need the next option. |
| Find the code from the words. | A message that is reworded loses its code in stores from before. Chosen. |

The words that it looks for come from the types and constants that make the refusals, so the two cannot drift apart within a release. Words that match nothing count as `invalid`.

## The diagnosis

We considered one answer for each board, in its status. But a board is often held up by the device, and a device can have several troubles at once, such as a different refusal from each relay. So it is a list.
It needs only two things that the core did not keep: each relay's last dismissal, and each board's last refusal. Both are taken from the events as they are emitted, and are dropped by the event that outdates them.
The command line now takes its reason for exit code 3 from the same list, which deleted its own.
