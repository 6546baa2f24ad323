# Slow links

## The problem

A device judged its relay by fixed timers, and a WebSocket shows nothing until a whole message has come. On a link
that needs seconds for one page, the device gave up, dialled again and asked for the same page. A keystroke also
waited behind whatever bulk sat in the kernel's or the browser's send buffer.

## Options

| Design | Why not, or why |
|---|---|
| Only smaller pages and windows | Stop-and-wait costs about 1.6 times (counted), and one 48 KB record is still 6 s at 64 kbit/s |
| Announce a large message and wait longer | A dead relay is noticed later, and the keystroke still waits |
| **Cut large messages into acknowledged parts** (`wire::parts`) | Each part shows life, a small message can go between two, and the buffers below hold only a window |

The window follows the one-way delay. With the round trip's, an upload and a download would each take the other's
queue for the path's length, and both would grow.

## What we got wrong on the way

| First try | What it did | Now |
|---|---|---|
| Rate = bytes in flight / round trip | 1.30 to 1.39 times on a far link | The spacing of arrivals |
| A part leaves only if all of it fits | Stop-and-wait at 64 kbit/s: 1.33 times | If half fits |
| A whole window leaves at once | Both ways at once: 1.55 to 1.8 times | Paced: 1.20 to 1.43 |
| The relay echoes the author's own backlog | 1.42 times, keystroke +691 ms | It sends digests (`Short::OwnRun`) |
| A window grown by the handshake's burst is trusted | A needless dial | A transfer starts with what the link has carried |
| That rule for every page | Two flights a page: fast downloads 2.6 times slower | Only until the link has carried 24 KB |
| A first window of 3 KB both ways | A failover took a round trip more | 12 KB from the gateway (14 KB: keystroke +522 ms at 256 kbit/s) |
| 12 KB from the device too | Keystroke +1.5 s in the browser at 64 kbit/s | 3 KB |

Pages now grow fourfold from `Config::page_bytes`. That ends the kind of seed 7068785, where 300-byte pages came
one to a round trip, more slowly than the log grew.

## Results

`benches/slow_links.rs`, through a shaping proxy with a round trip of 40 ms, on a busy host. One run of each commit,
minutes apart. Time is a multiple of what the bytes need, then come the extra dials and the extra wait of a keystroke.

| SDK | 83570da | 394435e |
|---|---|---|
| 300 KB board, 256 kbit/s | 3.40, 21 dials, +16.7 s | 1.09, 0, +170 ms |
| Attachment down, 256 kbit/s | 2.90, 16 dials | 1.05, 0, +154 ms |
| Attachment up, 500 kbit/s | 1.71, 5 dials, +11.2 s | 1.03, 0, +166 ms |
| Large edit, 500 kbit/s | 1.72, 5 dials, +11.2 s | 1.03, 0, +190 ms |
| Backlog, 500 kbit/s | 1.96, 14 dials, +30.6 s | 1.04, 0, +179 ms |
| The last three, 64 kbit/s | not in 90 s, 37 to 43 dials | 1.09 to 1.14, 0, +305 to +312 ms |

The command line took 1.05 to 1.12 times, and 1.30 for a large edit of two seconds, since its start and handshake
count. The browser took 1.02 to 1.13 times at 5232d83 or just before, with keystrokes at +176 to +314 ms and one at
+591 ms that we could not explain.

## What it costs, and what is left

- **A keystroke beside a backlog at 64 kbit/s misses its half second.** In four runs at dba3848 the slowest waited
  306, 660, 662 and 1,209 ms more. The other SDK rows stayed within 350 ms in all four. The three late runs also took 1.15
  times, against 1.10, for the same bytes up, so the uplink stood idle. The cause is not known. Look first at what comes
  down meanwhile.
- In one run of seed 3655, on a 64 kbit/s line, a blob's page came twice and the device needed over a minute to come
  to rest. The seed passes at dba3848 (31 s), but nothing was changed to make it.
- **A fast download is slower.** For 30 MB over loopback, seven turns each, medians: 541 ms at 83570da and 894 ms at
  dba3848. The upload went from 870 to 730 ms. A page takes one flight (seen with strace), so the rest is probably
  the work of cutting and joining parts while only one page is asked for. Asking for the next page before handling
  this one is the thing to try.
- A message over 3 KB up or 12 KB down costs an idle link one more round trip.
- Below 256 kbit/s down, the gateway's first 12 KB hold a keystroke for over half a second.
- Edits to a board wait behind the author's own large edit to it. Large commits and Welcomes are not held back.
- A relay that feigns a slow link is excused for up to a minute a wait.

Later work on these: [resuming an upload](resuming-an-upload.md).
