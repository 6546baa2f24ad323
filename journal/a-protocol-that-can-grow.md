# A protocol that can grow

## The problem

Every release up to 0.5.0 changed the protocol's version, and any other version was refused. Five independent operators had to restart at one instant, every app had to be rebuilt, and nobody could go back.
The cause was the encoding. postcard writes no lengths and no field names, so a reader that meets an unknown variant cannot find the next message, and a further field is taken for the start of one.

## The options

| Option | For | Against |
|---|---|---|
| Keep each old protocol beside the new one | No byte more | Two copies of 150 messages, and a translation for each pair of releases |
| Tagged fields, as in Protocol Buffers | A field can go anywhere | A byte or more for each field: about 6 for a keystroke's `Short::Next` and over 20 for `Saved`. Records, heads and receipts are also signed or stored in postcard, so each would need two encodings. |
| A length before each message | One or two bytes, and everything signed stays as it is | Only the end of a message can grow |

Only the third was built. The others' figures are counts of fields, not measurements.

## How it came out

**The length is part of the type's own `Serialize`.** A separate pair of functions for frames would have let `encode(&message)` compile and write the wrong bytes, at about 100 places. It also frames the lists of `Up` and `Down` inside a link's frame with no further code.
The price is a pass to measure each message before it is written. A serializer of our own could patch the length in afterwards. That was not built, since the pass costs 5 to 35 ns.

**Missing last fields use serde's `default`.** postcard's reader cannot tell a struct that its input has ended. The first idea was a wrapper that swallows its field's error, but then a field that is present and unreadable would leave the next one reading from its middle.
The reader that browsers already had, for wide lengths, now reads every message, and ends a struct where the message ends. Signed and stored things never go through that mode.

**Unknown and broken are one case.** A message whose length is right and whose body does not decode becomes `Unknown`, with its bytes. So an unknown variant at any depth needs no code of its own.
`Refusal` and `Denial` are the exception, since skipping the whole message would turn a refusal into a timeout. They come last in their messages, and have a catch-all.

**An unknown request is handed back whole.** A refusal names a topic and an operation, and an older gateway can read neither. Putting them before every request would cost bytes on the edit path, and would not fit a request about many topics.
The device can read its own request, so it gets that back and refuses it to itself. An owner does the same for a newer gateway, which passes the answer on unread.

**The challenge keeps its old form.** With a length before it, a device of 0.5.0 would have reported a malformed message, or a version made of the length. It begins with a zero, which no other message has for a length, so either end can name the other's version for ever.

**Features are bits, and versions are for people.** Those that change what relays store need an activation signed by all five, and not by a majority as for keys: the two that were outvoted would otherwise be shut out, and one more failure would stop the federation.
An activation names the keys that sign it, and is checked against that generation, so it can arrive before or after a rotation.

## What it costs

`cargo bench -p tessellate-wire --bench codec`, with a keystroke of 166 bytes. These are the ranges of three alternating runs, of the crate optimised by itself, on a machine with a load of 39 on 32 cores. Batches and link frames hold 50 edits, and their figures are for each edit.

| Message | Bytes before | After | Write before, ns | After | Read before, ns | After |
|---|---|---|---|---|---|---|
| `Submit` | 207 | 209 | 12–18 | 18 | 53–68 | 88–106 |
| `Up` | 276.3 | 278.3 | 16 | 29 | 84–88 | 92–100 |
| `Batch` | 246.30 | 246.34 | 38–39 | 73–76 | 49–50 | 50–51 |
| `Down`, with the two messages inside it | 221.3 | 226.3 | 16–17 | 28–29 | 88–92 | 93–98 |
| `Short::Next` | 133 | 135 | 11–17 | 16–17 | 37–52 | 101–105 |
| `Short::Own` | 44 | 45 | 9–13 | 13–21 | 24–25 | 93–95 |
| `Saved` | 441 | 443 | 45–47 | 56–88 | 203–229 | 329–341 |

An edit costs its origin about 0.1 µs more, where an owner spends some 20 µs on a record. A batch is packed twice, once to measure it. A device reads each message 70 ns more slowly, probably because the large enum is moved through the challenge's special case; it then checks a signature.
A message of 16 KiB or more takes three bytes, and one of 2 MiB four. On the edit path those are only batches and link frames of over 60 edits, and large edits.

## What it deleted

The browser-only reader is now the reader of all messages. No code speaks protocol 5.

## What the tests found

The further bytes moved the simulator's timing, and two tests that were expected to fail on one seed passed. The one for five slow disks now plays six seeds.
With the real release 0.5.0, each side named the other's protocol version. An edit that the old device made meanwhile went out once it was upgraded, and 0.5.0 refused both kinds of store afterwards.
The first real upgrade under load passed with nodes that were back in 0.1 s. With 2 s it showed that [nobody heard a node say that it was stopping](bugs/stopped-node-counts-as-up.md).
