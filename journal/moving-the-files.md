# Splitting the relay and the device into nine crates

A model's review of 1bf4b821 found that 123 of `device`'s 253 files formed one circle of imports, and 78 of `relay`'s 192. Nothing stopped any part from
reaching into any other, and the edit's path was about to be rebuilt by several hands at once. A crate is the only wall that the compiler enforces, so seven parts became crates.
Behaviour did not change: **the traces of simulator seeds 0 to 199 have the same hashes** at 1bf4b821 and at 0f41ee13.

| Crate | Lines in `src` | Door | `cargo check`, processor seconds |
|---|---|---|---|
| `relay` before | 31,500 | | 9.1 |
| `relay-base` | 1,920 | `Context` | 0.9 |
| `epochs` | 6,463 | `Epochs` | 2.0 |
| `gateway` | 2,855 | `Gateway` | 0.7 |
| `relay` | 20,339 | `Node` | 6.0 |
| `device` before | 44,800 | | 12.3 |
| `device-base` | 1,392 | `Rows` | 0.4 |
| `document` | 6,206 | `BoardState` | 2.1 |
| `link` | 2,677 | `Link` | 0.7 |
| `membership` | 9,225 | `Membership` | 3.2 |
| `device` | 25,310 | `Device` | 6.6 |

The times are one run each, without incremental compilation, on a busy machine. The sums grew by about 5%, and a change to the owner or the boards is checked in a half to two thirds of the time.

## The imports that were cut

| Upward import | What was done |
|---|---|
| The gateway and `Context` named `SessionId` of `node.rs` | It moved to `relay-base`. |
| `Context` held `Output`, whose jobs are types of the gateway, the epochs and the owner | See the next section. |
| The link named `Output`, `ConnectionId` and `Connectivity` of `event.rs` | They moved to `link`, as did the timer of slow runs. |
| The mirror named `is_chunk_key` of `blob.rs` | It moved beside `is_content_key`. |
| Membership named `Question`, `Answer` and `Code` | They moved to `device-base`. Each `code()` method went to the crate of its type. |
| `Host::holdings` lent membership all of `Holdings`, which needs `Cursor` | Both callers asked one question, which is now `Host::witnesses`. |

`epochs` and `document` needed no cut, and no crate resisted. `owner/space` became `owner/retention`, since a space is a group with many boards, and its `retention.rs` became `retained.rs`.

## Jobs keep their place in the queue

This was the only choice of design. Frames and jobs left a node through one queue in `Context`, and the simulator's trace depends on their order.

- Separate queues, drained one after the other, are the simplest. They change the order, so the traces could no longer have shown that the move was harmless.
- A `Context` that is generic over the job would have touched nearly every signature in the gateway.
- A boxed `dyn Any` costs an allocation for each job, and gives up the types.
- **Chosen:** the queue holds a marker, `Outgoing::GatewayJob` or `OwnerJob`, and the job waits in its part's own typed queue. `Node::poll_output` joins the two.

Only the last was built. No driver relies on the order of a job and a frame, so the markers can go when the data path next changes the traces anyway.

## What it costs

Release builds with thin LTO run the same number of instructions. Cachegrind counted them for three seeds of the simulator, in millions:

| Seed | Before | After |
|---|---|---|
| 3 | 3,269 | 3,266 |
| 4 | 2,537 | 2,534 |
| 5 | 1,556 | 1,555 |

That program's code is 3.5% larger. **The WebAssembly core grew a little, although it was meant not to.** These are bytes before `wasm-bindgen`, without custom sections:

| | Before | After | |
|---|---|---|---|
| Module | 5,259,392 | 5,284,972 | +0.5% |
| With `gzip -9` | 1,736,106 | 1,749,501 | +0.8% |
| Functions | 23,850 | 23,965 | |

A comparison by function shows no single cause. Several generic functions, such as those of `BTreeMap`, have a few more copies, probably because sibling crates each make their own.
A first measurement showed 17% more. That build had lost its LTO to a Cargo configuration file in a parent folder, which overrides a manifest's profile.

## What is left

- To keep the moved files unchanged, each `lib.rs` imports its base's modules under their old names, so `crate::context` and `crate::rows` still resolve.
- Every `pub(crate)` in a moved file became `pub`. So `Membership` and `BoardState` show more methods than apps need. The SDK exports neither.
- The tests of `epochs` stay in `crates/relay/tests`, because the hostile tests share their device.
- The large objects are as large as before: `scripts/count-parts` still gives `Shared` 255 methods in 40 files. Separating boards, the outbox and reading was not tried.
