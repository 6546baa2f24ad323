# Why devices were away on a calm day

**Both causes lay in the load test's set-up, and outlasted it by a minute.** A node went on sending devices away long after it was prompt again, and a device that had first connected to a far relay hardly looked again. Any crowd of sign-ins would do the same.

## The problem

`workday` had a seen p99 of 124 to 134 ms, where 0.7 has 46, because [2% of devices were at a far relay](an-eighth-after-the-redesigns.md#on-one-quiet-machine). On rented machines it was 8% at the peak.
The link now names a reason for each session, and the lab's table counts moves and absent devices by it.

## What the counts showed

These are single runs of `workday --scale 0.7 --time-scale 0.3` without its large teams, with about 21,000 devices, at real-time priority beside a load average of 250 to 300.

| Build | Away after the warm-up | Away at the end | Seen p99, ms | What the logs and counts said |
|---|---|---|---|---|
| 780c5142 | 6,449 | 3,241 | 324 | All five nodes were slow in turn, ten times in 28 s of set-up. Two had relapsed twice, and stayed slow for 30 s more with nothing to wait for. They told each device to stay away for 30 to 60 s, even in their last second. |
| aa67efaf, with reasons | 843 | 291 | 159 | Only three short fits. 786 and 278 of those devices had never been home, and 4 and 1 had been sent away. |

The two builds have the same ladder, so the first cause comes by chance.
