# When a device leaves its relay

## Problem

An active editor must be saving again within 3 s of its relay going silent, and silence looks the same as slowness.
A million idle devices cannot each ping every second: at about 10 µs a socket write that alone is ten cores.

## What was chosen

**Make before break.** A suspect session stays open while others are dialled, so the threshold can be short (about 1 s
after a request) and a wrong guess costs one handshake. Closing first would need a threshold above the worst pause
of a healthy link, which leaves no time for three round trips to another continent.

**Ping as rarely as the board is quiet.** The gap equals the time since the last activity, from 1 s (2 s for a device that only watches) to 45 s. A burst of
edits costs six or seven pings, and an idle device one every 45 s.

## What went wrong

The first version had fixed timeouts and raced all four other relays. It passed every scripted failure, and collapsed
under the `steady` load on real machines: a slow moment made devices suspect their relay, each suspicion cost four TLS
handshakes, a resubscription, five witnesses and a resent outbox, and that made the next moment slower.

| Change | Why |
|---|---|
| Dial one relay at a time while a session exists | A quarter of the handshakes. |
| Double every timeout after a false alarm, a second move or a late turn | Slowness that outlasts a move is load. |
| Wait at least three times the slowest recent save | A relay with a queue is not losing records. |
| Stop the device's clock while a turn is late | A starved process blamed its relay for its own silence. Shifting one clock covers every timer, membership's too. |

A simulated federation that answers everything 2.5 s late still drew 10 moves in two minutes. The cause was a bug that
no failure test could see: on returning to its preferred relay, a device timed the first ping from the moment of the
pong, believed in a round trip of zero, and left again. With that mended the test allows four.

Killing a relay under load then showed stalls of 15 to 34 s. Its devices all went to the nearest survivor, which was slow
to take them in, so they moved on together and started again. After a failover a device now stays for 10 s, or 20 s under
strain, and one that does leave a slow relay picks the next at random. Letting the stay double to 80 s was tried: lying relays
then held devices for over a minute in three simulator seeds of 4,000.

The price is that a real failure within a minute of such strain takes up to eight times as long to notice. That proved too
high: [a second opinion](a-second-opinion.md) tells what came next, and supersedes the times given here.

A lying relay showed the opposite fault. Devices left it, and went home to it 20 s later, for ever. A relay that answers
but does not help is now avoided for a minute, doubling each time.
