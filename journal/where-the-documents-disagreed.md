# Where the documents disagreed

A model listed 16 places in which the documents of 0.4.0 contradict each other. Another, which wrote none of the fixes, checked each against the documents of 0.5.0.

| | The disagreement | How it ended |
|---|---|---|
| 1 | A revoked device gets no seat "by any route", or by three. | The promise names its two exceptions. The third, a liar with a colluding member, is fixed. |
| 2 | A colluding member lets one liar fork a group. | [Fixed](bugs/one-liar-can-fork-a-group.md), so the stronger statement holds. |
| 3 | Reads at a heal failed the audit, and were no known defect. | [Fixed](bugs/removal-meets-a-heal.md). The guarantees say where the audit's rule is stricter. |
| 4 | No fault costs a right answer, yet devices lacked saved edits. | [The lab miscounted](bugs/lab-counts-only-events.md). The guarantees now call any broken promise a bug, and point to the known issues. |
| 5 | "Synced" had three meanings. | It [covers every saved edit](bugs/member-k12-synced-without-edit.md), and the other pages link to that definition. A provider asks when it connects. |
| 6 | The README left two conditions out of "saved". | It has both. |
| 7 | Edits go on without a majority, but not after a lone reboot. | That [cannot hold](bugs/lone-reboot-passes-no-edits.md). |
| 8 | Stalls were given as 2 to 4, 3, 4 to 8, 15 and 92 s. | The limit is 3 s, and each longer figure is a known issue with its conditions. |
| 9 | A change ends exactly once, or has an unknown outcome, or rejects and still happens. | The last is [fixed](bugs/takeover-rejects-change-that-happens.md). The unknown outcome is [open](bugs/outcome-unknown-after-long-absence.md), and the sentence that promises an outcome now says so. |
| 10 | Exit code 0 means up to date, but `board export` asks no relay. Code 1 is also used for a partial `group add`. | The table of codes names both. The export must work offline, and a script must learn that some user was left out, so the program was right. |
| 11 | The recovery key is never stored, or stays until it is confirmed. | The package keeps a new user's key until the app confirms it, since a reload would otherwise lose it for good. No other key is stored, and each page says which it means. |
| 12 | A damaged node repairs, or stops. | It [starts over by itself](bugs/reports-damage-not-repaired.md). |
| 13 | A node needs one port, or two. | The manual says that browsers need a second. |
| 14 | The federation file holds no secret, or a token. | The manual says that a copy with a token admits whoever has it. |
| 15 | A killed device loses nothing that it has shown, but a browser can, and so can a process that is `saving`. | It holds natively, and [in Node.js](bugs/client-node-kill-loses-shown.md) for others' edits. Own edits are safe from `local` on. The browser is a [known issue](bugs/power-cut-takes-a-shown-edit.md). The pages now agree. |
| 16 | The export has an edit that is past a limit, or lacks two kinds. | The changelog names both kinds. |
