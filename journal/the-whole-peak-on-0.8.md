# The whole peak on 0.8

## The question

0.8 has closed cells, standbys that bridge stalls, a ladder for slow nodes and a budget for handshakes, and none of these has run with more than four nodes a relay.
With 32, does a node's work still follow its own load? What is the slowest 1% among 160 rented machines, of which a dozen are always slow, and does any cell still collapse in the storm?

[An eighth](an-eighth-after-the-redesigns.md) cannot answer that. It has too few trunks and cells, and with 20 machines luck decides its tail: one build took 157 ms on one set and 6,423 on the next.
