# Cut from architecture.md

These reasons and details left [the page](../../docs/architecture.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Glossary

- peer, trunk — A node's peers are the other relays' nodes that own the same shards. A trunk is a connection between two nodes.

- session, standby — A session is the connection on which a device works. Its standby is an idle one to a second relay, which [bridges](../../docs/failures.md#bridging-a-stall) the first's stalls and takes over if it fails.

## Inside a node

The disk, TLS handshakes, MLS validation and lookups in directories each have threads of their own.
The main thread also serves devices' sockets while a turn has few of them, because waking a helper thread costs as much as several writes.
When a turn has 32 reads or writes, helpers do those, with their TLS and WebSocket framing, and wake the main thread when they have read a message. Choosing who gets a record stays on the main thread.

Batches and fsyncs wait for a *beat*,
  which comes every few milliseconds.

The owner is made of parts that each own their state, such as copies and pulls, and that return what should be appended. `Logs` appends it, and retention, directories and delivery act on what that returns.

The disk, TLS handshakes, MLS validation and lookups in directories each have threads of their own, and helper threads serve devices' sockets when a turn has many.

A quiet node acts at once, and one that is short of time only every 5 ms.

Only the nearest peer sends its receipt at once, since that one makes the edits saved. The others' receipts ride with their next batch, and a busy origin needs none from the farthest two.
