# In a full group, relays trimmed on one user's word

**Found by** the author of the exception, who listed it as a known issue.

**How it showed.** Ann shares a board with the editor Cy while Bob is away, and the group fills its quota. Cy then confirmed Ann's snapshots, though it has only Ann's word for all before its joining. A mistake of Ann's could destroy Bob's saved edits.

**Cause.** An exception let any two users confirm in a full group, so that Bob's absence kept out nobody's edits.

| Option | Verdict |
|---|---|
| Show Cy the records | It would get what was deleted before it joined. |
| Trim, and erase nothing until Bob has checked | Each further share would add to what is kept, without a bound. |
| Wait for Bob, or for an admin to make him a viewer | Chosen. It is the rule for every group that is not full. |

**Fix.** The exception is gone.

**Cost.** Such a group saves no more edits once it is full, until an admin acts. They wait on their devices. Release 0.6 went on, since it showed Cy the records.

**Test.** `a_full_group_is_trimmed_on_a_newcomers_word_only_once_the_earlier_writer_is_a_viewer`. `newcomers_trim_a_full_group_while_an_earlier_writer_stays_away` asked for the exception. It passes again since relays [wait for nobody who has been away for over a week](../trimming-without-absent-colleagues.md).

## A later attempt

We let any two users confirm in a full group again, and had relays erase no trim, so that Bob's records would stay. The test still failed with a full group, and we did not trace why.
It could not have been kept anyway. A log is erased only from its start, so keeping one record of Bob's keeps all later ones, without a bound.

The design that it takes is to end every log at a share and begin a new one. Relays would keep the old logs, within the quota, until an earlier writer has checked the snapshot, and trim the new ones on the word of any two users. Folds, repair and moves would all have to learn that. It was not built.
