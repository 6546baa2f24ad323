# A refused `board set` replaced its own device's later value

**Found by** a model tester, before the release of 0.9.0, on the real programs. It is partly open.

**How it showed.** Offline sets were refused, and the user set those keys again, which was saved. `board export` still showed the old values, and an import of `--with-refused` overwrote the saved ones. That took all of eight keys, and two or three with 0.8.

**Cause.** No later edit ended a refused one. In 0.8 the two were concurrent, so Yjs chose either. Since [exports put refused values on top](refused-set-vanishes-from-exports.md), the old one always won.

**Fix.** When a device edits a key, it drops the refused values that its postponed edits of that key have left, as it drops one that is still postponed. Each has a Yjs client of its own, so nothing else builds on it.

| Not chosen | Why |
|---|---|
| Stop putting such a value on top | It would still win half of the time. |
| Keep its deletion as a further refused edit | Yjs ranks a deleted value like a live one, so the key could end up empty. |

**Cost.** `sync` succeeds once every such key has been set again, with no `board discard`.

**What is left.** A `set` that was made and then refused, because its user had lost the right to write, is kept with no note of its key, and may share an update with others. Its value still goes on top of a later one.

**Tests.** `a_refused_value_replaces_no_later_edit_of_its_own_device`. `nor_does_a_refused_value_that_one_relay_had_passed_on` is expected to fail.
