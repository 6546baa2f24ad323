# A lock and one task, and calls that never wait

The SDK has two users with different needs. An app wants an edit to be in the document when the call returns. The load
generator runs thousands of clients in a process, so each may cost one task and no thread.

## Who owns the core

| Option | For | Against |
|---|---|---|
| The task owns it, and handles send it messages | No lock | Every read and edit is `async`, with two thread hops and a `'static` closure. |
| The app owns a `yrs::Doc`, and the SDK observes it | Familiar from Yjs providers | The SDK hears of an edit after it is made, so it cannot stop a viewer's. It cannot rebuild the board either. |
| **A mutex, shared by the handles and one task** | Calls are plain functions. The one hop is the wake-up that sends. | The app's closure runs under the lock, and a large commit holds it too. |

Only the last was built; the others were ruled out by what their interfaces cannot do. An `edit` call takes 0.1 ms
whatever the size of the group or board, and a connected client with a board open takes about 100 KiB, its in-memory store
included (`cargo bench -p tessellate`).

The lock has two traps, and both became errors:

- Calling the client from inside the closure would hang. It fails with `NestedCall`.
- A panic in the closure leaves changes in the document that no update carries, so every later edit would depend on
  something that nobody else has. The client stops, and reopens from its store.

## Changing apart from waiting

An `async fn add` that is cancelled leaves its caller unsure whether the request was made, and a timed-out `create_invite`
would lose the link of an invite that commits later. So each change is a plain call that returns its result and a
`Pending`. The SDK has no timeouts at all. The command line's exit code 3 is one `timeout` around the wait.

## What the command line taught

- **Read before writing.** A Yjs map orders two sets of a key only if the second saw the first. `board set` therefore syncs
  first, for at most half its timeout. With no majority a sync cannot end, so it settles for what its own relay has.
- **A retry must not be refused.** After exit 3, running `group add` again first commits the earlier attempt. It now
  counts that as its own success, where it would have said "already a member".
- **A short-lived process finds what a long-lived one hides.** `invite join` reported success to a removed user, because
  the stored roster still named it. A linked device could not join, because the linking command had exited and nobody was
  online to commit its seat. End-to-end tests found both. The first try by hand missed the second: a pipe between the two
  commands kept the old device online just long enough.
- **Start-up was mostly the TLS library.** Commands took about 90 ms on a board where the SDK's part took 15. A profile
  showed AWS-LC gathering CPU jitter for 50 ms. `.cargo/config.toml` turns that off, so it seeds from the kernel and the
  CPU's generator. `cargo install --git` does not read that file.
- **Timing every command found a stall that no test would.** One `init` in four took a second longer. Relays held back the
  witnesses of a three-relay check as routine, and a device's first look at its mailbox is such a check. The first guess, a
  lazy third receipt, was wrong. Of 80 runs, 21 took over a second before the fix, and the slowest took 38 ms after it.
