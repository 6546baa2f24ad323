# Refilling over long round trips

## The problem

An empty node refilled at 38 MB/s over the regions' round trips, and at 180 on loopback. So distance was the limit, in two ways:

- A topic got one page of 512 KiB for each round trip. That is 1.6 to 4.6 MB/s for a large attachment in Sydney, however idle the line.
- A peer's window was at most 4 MiB. Sydney's four peers could together supply 85 MB/s, and Washington's 126.

## The change

A pull for one blob now asks for as many further pages as the window has room for, and the window grows to 14 MiB, which allows 300 MB/s in Sydney.
Pages that overtake each other wait in their pull, and one of those is stored in each turn. Boards in use already go first, by urgent pulls with a window of their own.

Larger pages would have been simpler, but a page is hashed and stored in one turn, so live edits would wait for it. That was not built.

## Measured

In the simulator, which has no limit on trunks' bandwidth, an empty node in Sydney has an attachment of 30 MiB 3.4 s after its start. Its 60 pages would before have taken at least 6.9 s, by arithmetic.
`scripts/refill` gave 22 MB/s for release 0.5.0, once, with 1 GB in 16 files, on a machine with five times as much work as cores. The change has not been measured on real processes.
