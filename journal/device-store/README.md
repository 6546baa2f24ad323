# Sync the device's store beside the edit path

An edit may leave the device before it is on the device's own disk, because a relay's receipt is what makes it saved. A
pending commit may not. So the core writes a batch each turn and asks for a sync only as a separate step. SQLite has no
such step: a commit either waits for the disk or does not.

## Options

Both use one table in WAL mode.

- **Sync every commit** (`synchronous = FULL`, [sync-every-commit.patch](sync-every-commit.patch)). The simplest, but the
  turn waits for the disk while it holds the client's lock, before its frame is sent.
- **Sync the log separately** (chosen). `synchronous = NORMAL` keeps the database whole after a power cut, though it may
  lose the newest commits. An `fdatasync` of the log file on the blocking pool then makes them durable.

`cargo bench -p tessellate --bench device_cost`: 1,000 keystrokes 15 ms apart, from one SQLite device to another through two
relays on loopback. Two alternating runs of each, on a 32-core machine with a load average over 50.

| Typed to seen | p50 | p99 |
|---|---|---|
| Sync every commit | 3.8 ms, 2.7 ms | 10.3 ms, 9.2 ms |
| Sync the log separately | 1.6 ms, 1.9 ms | 6.9 ms, 8.5 ms |

A sync takes well under a millisecond on this disk. On a slower one, the first option adds the whole sync to every
keystroke and to the app's next call. That was not measured.

## What the choice depends on

- A checkpoint in `NORMAL` mode syncs the log before copying it and the database afterwards. Checkpoints still run inside
  a turn, about once for each 1,000 pages.
- The log keeps its inode while the connection is open, so one extra descriptor serves for the client's life.
- Closing any descriptor of a file drops the process's POSIX locks on it. The lock against a second process is therefore
  a `flock` on a file of its own, which also catches a second client in the same process.

## Not solved

A lone keystroke cost its writer 1 to 2 ms of CPU in these runs, 43% of it in the kernel. The profile is flat: the sync is
15% and SQLite 10%, and most of the rest is thread wake-ups and checking receipts. Syncing less often would save a
part, at the price of a longer gap before an edit counts as local.
