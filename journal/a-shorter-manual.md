# A shorter manual

## Problem

The docs had about 33,000 words. Each change had added its constant or special case to a table, and six pages had glossaries of their own. *Seat*, *link*, *turn*, *standby*, *root*
and *sync* each had two meanings or more.

## What we did

We first listed every module's opening comment and every constant's. Nearly all of the special cases were there already, with better reasons than the docs gave. So a page now
gives a rule and its reason, and names the code. Numbers stay only where a user or an operator must know them, such as limits, defaults and the 4 s on which safety rests.

| Text | Went to |
|---|---|
| The shared words | One glossary, on the architecture page |
| Every key of a workload and of the lab's report | `workloads/README.md`, since the lab's archive ships that folder and not `docs/` |
| Measurements of single parts | [The figures of single parts](figures-of-the-parts.md) |
| Lists of every option and call | `--help`, `cargo doc` and the package's types, which had them already |

That leaves about 22,000 words. What remains is mostly reference that has no other home: the guarantees, a node's settings and the provider's states.

## Running the commands

We ran the documented commands, the heavy ones at a small scale, and 0.3.0's SDK programs and node settings against this release. All worked, but they showed three things:

- The pinned wire format was out of date.
- The storage page still gave 140 bytes for each epoch, from before chapters. It is 70.
- The browser's benchmark had a wait that had been put down to load, and was [a bug](joining-alone.md#joins-in-a-row).

We also gave the command line 61 variants of the federation file, `node.toml` and a key file, as editors save them or people mistype them. Each was read alike, or refused with its line and cause.
