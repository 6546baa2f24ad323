# An eighth of the peak, with health by the wait and closed cells

## The question

Nodes now judge themselves by the wait that devices meet, ration handshakes and send devices elsewhere, and a device keeps its standby in its cell. All of that was tuned on one machine, with nodes that had a few percent of a processor.
At the peak's real load on each node, with hosts that steal time, do those rules stay quiet on sound nodes, and do they carry a node that loses half its processor? And does `scripts/many-machines` work on separate machines?

One machine of 32 cores carries a thirty-second of the peak, which is one node a relay and so only one cell. An eighth is the smallest size that has several cells at full load and [figures of 0.7](the-whole-peak-on-0.7.md) to compare with.

## The second question

The eighth was far worse than 0.7's. Is that the nodes, their turns of 2 ms, or the devices? One machine could not tell, since its own load hid the difference. Three federations of a sixteenth each play the same load side by side.
