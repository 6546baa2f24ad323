# One polled thread for the core and its sockets

## Problem

The core is sans-I/O and takes turns. A socket write costs about 10 µs, a delivery needs one, and a connected device may cost
its gateway 16 KiB. So the driver should add no system call, wake-up or buffer of its own.

## Options

| | Why not, or why |
|---|---|
| A tokio task for each connection, with channels to the core | Not built. Every frame crosses a channel and a task wake-up. tungstenite's buffers also stay as large as the largest message so far, and a page of backfill is 256 KB. |
| `quinn` on tokio | Not built. It sends when its own task is next polled, so a turn's frames cannot be packed together, and each stream takes a lock. |
| **mio, rustls and quinn-proto, driven by the turn** | Chosen. Handshakes stay on tokio threads, and hand over the socket with its TLS state. tungstenite still does the handshake and the frame headers. |

## What was measured

`cargo bench -p tessellate-node --bench connections` opens 10,000 sessions, and each sends one 20 KB message.

| | Memory for a connection, outside the kernel |
|---|---|
| First version | 39.3 KiB |
| After asking rustls for one more read | 9.8 KiB |

We had assumed that shared read buffers were enough. rustls keeps its own, and shrinks it only at the start of the next read, which never comes on an idle connection.
A bench with small messages would have missed this.

In a profile of `steady` at 0.3 scale on a busy machine, the driver's own code took 1.4% of a node's CPU, QUIC and parity 7%, TLS 6%, and the main thread's time in the kernel 35%.
`writev` spent 3 of its 20 points in the file layer, so writes now use `send`.

Two habits save system calls. A short read is taken to mean that the socket is empty, so no call is made only to hear `EAGAIN`.
Under load the thread sleeps, unwakeable, until 1 ms after its last turn began, so one wake-up serves all that arrived meanwhile.

## Starting over instead of reconfiguring

A node whose shards or key change executes itself again, as does one that finds its store damaged. Changing these in a live core would need a second path through every cache,
feed and subscription, used a few times a year. The start-up path is tested by every crash test. The price is that the node's devices reconnect.
