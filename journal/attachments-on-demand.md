# Attachments on demand, and a large board off the lock

## Attachments

A device read every attachment into memory when it started: 3 to 5 s for 200 MB. Now it lists their keys, reads one
when asked, and keeps a cache of `Config::attachment_cache_bytes`, dropping the one least lately used. One that is not
yet saved is never dropped. The browser's store cannot be read synchronously, so the core asks `Store::is_at_hand`
and the worker fetches the rows first.

With 200 MB, the browser now starts in 148 ms (median), and the first read of 10 MB takes 204 ms. We did not measure
memory. Eviction is tested in the simulator only. A store of 0.3 or earlier is rewritten once, in memory, when first
opened, and the device's own attachments in it are never dropped.

## A blob that was freed

In seed 1175827 an author sent a freed blob for ever, since the refusal looked like one that passes. A relay now says
`Gone`, and the author gives up when two have. One would let a single liar cancel an upload.

## A large board

While the SDK loaded a board of a million edits, saves on its other boards waited. Half of that time was Yjs applying
updates under the device's lock, so the document now lives outside it (`sdk/src/view.rs`).

| `long_history 1000000 merged`, side by side, busy host | 83570da | Now |
|---|---|---|
| Slowest save on another board | 102 ms (48 to 175) | 33 ms (22 to 50) |
| A newcomer's load | 161 ms (109 to 186) | 208 ms (145 to 305) |

The load was measured while a page still took two flights ([slow links](slow-links.md)). After that fix only
100,000 edits were run: 71 ms against 88 at 83570da. The core still holds the lock
for about 30 ms a megabyte, so a board of several megabytes would pass 100 ms. The browser was not measured.
