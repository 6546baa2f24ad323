# The seeds that fail on 0.6

A model tester played seeds 160,000,000 to 160,099,999 at 27bc11e5, and 56 of the 100,000 failed. `tessellate-lab sim --seeds N --trace` replays one at that commit. A later change to the wire or the cores can make a seed play differently.

| What the check says | Count | Seeds |
|---|---|---|
| A device calls a board synced without a saved edit. | 1 | 160063240 |
| A relay that may have forgotten its votes signs under its old incarnation. | 2 | 160043581, 160071081 |
| A device that is no member still thinks that it is one. | 1 | 160089511 |
| A board does not finish catching up. | 7 | 160007152, 160017275, 160027524, 160030430, 160031968, 160058771, 160063186 |
| A board catches up, and is not called synced. | 3 | 160006004, 160034043, 160080846 |
| A saved attachment cannot be fetched. | 10 | 160006279, 160019679, 160030295, 160031839, 160050407, 160067647, 160075911, 160080031, 160090503, 160099351 |
| A device still has changes waiting. | 6 | 160009412, 160019615, 160036262, 160067671, 160073927, 160085023 |
| A relay lacks a log of a blob. | 2 | 160013103, 160062111 |
| An attachment is not saved over a narrow line in 60 s. | 12 | 160011735, 160020399, 160020495, 160031463, 160036335, 160046615, 160056511, 160058759, 160078111, 160078439, 160082079, 160095287 |
| An upload over a narrow line takes more bytes than its check allows. | 10 | 160002903, 160004287, 160011783, 160055599, 160063183, 160063415, 160068719, 160069647, 160079711, 160091071 |
| The trunks carry more than their check allows. | 1 | 160017092 |
| A list of boards is not synced in 60 s. | 1 | 160043653 |

These are open, and have no scripts. It is not known for each whether the product or its check is wrong.

Of the seeds with waiting changes, in 160019615, 160073927 and 160085023 the device still asks for witnesses of the group's intents about a minute after the last fault, and gets answers. Start with 160019615, which has no liar.

Versions, fragments, streamed attachments and moves of shards landed after sweeps of a few thousand seeds. At one failure in 1,800, such a sweep shows one or two kinds of twelve. A large sweep should run all the time beside such work.

## What the traces show

These come from reading traces. No fix or script has confirmed them.

- **Narrow uploads (seven traced).** Earlier attachments, mostly on other boards or groups, still share the line when the last upload begins. The check waits only for the first board's, and only as long as one takes, so it counts their time and bytes.
- **Attachment reads (four traced).** The latecomer gets about 7 kB a second, which fits a line of 64 kbit/s. The check gives it 60 s, and 900 kB need 112 s there. A read of a range also fetches the first 247 kB before it skips, which wastes about 35 s.
- **160071081, forgotten votes.** A relay's shards move to a new node and back within 264 ms, while the first node is starved. The new node announces incarnation 1 and bequeaths no votes. The first then votes under incarnation 0. Whether that is unsafe is not known.
- **160063240, wrongly synced.** A newcomer reads from a liar with three stories, moves to an honest relay that names them differently, and steps back in two logs. It reads both again, and still calls the board synced without a saved edit. The cause is not known.

[An unfinished patch](narrow-waits.patch) bases the waits on each seed's attachment size. It does not compile, its limits leave out headers and round trips, and it needs a review, since it changes checks.
