# Changes take longer beside three slow disks than beside five

**Open.** Release 0.8 has it too. **Found by** a model tester, with the command line.

**How it shows.** Twelve admins each asked for a rotation or a removal in a group of their own. No edit that waited for a removal leaked.

| Slow relays | Time for a write | 0.9 | 0.8 |
|---|---|---|---|
| Three | 2 s | 7 to 19 s | |
| Five | 2.5 s | 9 to 24 s | |
| Three | 2.5 s | 24 to 64 s | 27 to 67 s |
| Three | 3.5 s | Eight had not ended after 100 s. | Four had not. |

Each figure is from one run, and runs vary. In four more with three relays at 2.5 s, the median was 11 to 44 s and one change took 84 s. The cause is not traced, and there is no test.
