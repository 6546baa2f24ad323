# A change is bound to what its author knew

## The problem

An intent named the epoch of its signing. An add needs a lookup, so one asked offline was signed after the device had caught up, and
undid a removal that it had just read. Roles, titles, removals and links had no protection at all, and a backup signed its wishes again.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The intent names the epoch of the asking | Intents expire after 256 epochs, which 2,000 devices rotating weekly make in a day. An offline admin's removal would be refused for no conflict, and a viewer could bring that about. |
| The roster remembers every subject's last change for good | It and every Welcome would grow with the group's age. |
| **The device weighs its wishes against each epoch that it enters, and the roster covers the 256 epochs after signing** | No stored epoch for a wish, so wishes of earlier releases are bound too. One table of conflicts serves both. |

A wish has a random name, which every copy of the store puts in its intent. A backup that catches up finds the name among an epoch's
intents and reports that outcome, refusals included. A counter would not do: a restored backup reuses its numbers for new requests.

A removal gives way only to a later admission, not to a change of role, or an admin could fend it off by changing its own.

It costs 35 bytes in the roster for each user added in the last 256 epochs: a Welcome for 2,000 went from 657 to 727 KB. Deriving the
admission from the seats would be free, but a user could then dodge a removal by replacing its devices.

## Links

A link's secret opens every epoch, and nobody knows who has seen it. So every loss of a device's seat ends all links, a leave and a
revocation included. A viewer can therefore end links by revoking a device of its own. Secrecy was put first: an admin can remove that viewer.
