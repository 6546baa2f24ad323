# What a device keeps of a group

## The problem

A device may be in 10,000 groups, and one of them may have 2,000 seats. Loading every MLS state at start-up costs memory
and time, and writing a large group's state on each epoch costs megabytes for a commit of two kilobytes.

## What we chose

- **A summary stays in memory:** status, epoch, fingerprint, title, role and the newest content key. Listing groups and
  sealing an edit need nothing else. The key is there because a writer that spreads edits over 10,000 groups would otherwise
  load a state for each edit.
- **States are loaded on use** and the oldest are dropped when their seats add up to 40,000. Counting groups instead would
  either thrash with small ones or hold gigabytes of large ones.
- **A state is written every eighth epoch,** and the certified epochs since are replayed on loading. The device keeps those
  epochs anyway, to hand to a relay that is behind and to notice a fork. It is written at once when it holds a secret
  that replay would not give (a pending commit or key update), and when the device's own leaf changes, so that a rotation
  really does retire the old key on disk. Replaying turned out to cost seconds, so it is [now written sooner](reading-a-roster.md).
- **A guest's state is never stored.** The holder of an invite link or recovery key follows the group in that seat for a second
  or so. After a crash it either finds its own Welcome or starts again, which needs no second stored format.

## A mistake on the way

Two mailbox formats were written at once, one beside the relay and one beside the roster rules. The first had a record
for each key package so that a relay could hand out one at random. We kept the second, with one record for a device's whole list:
an add must pass the user's revocations on to the roster, so the roster's crate has to understand them anyway. The cost is
that a lookup returns five packages for each device where two would do.
