# Short visits filled relays with snapshots and copies of their chunks

A model tester of 6dba9c2 found it, while testing data and storage. Reading a board of 0.6 MB with 240 single commands took it to 17 MB at every relay, for good. It had two causes.

**First cause.** A snapshot's chunks were stored in the outbox, but its notice lived in the open board's memory. Each visit finished the last one's upload and began another, and relays free only what a notice names.

**First fix.** The notice is stored with the chunks (`Table::Draft`). The next visit posts it and takes no new snapshot meanwhile. The test is `space::a_snapshot_whose_upload_outlasts_a_restart_gets_its_notice`. The tester's script still failed, at 20.9 MB.

**Second cause.** A command that only reads often ends after it has sent a few chunks and before their receipts come. The next command sealed those chunks with new nonces, so relays could not recognise them and stored them again. The device's log gave it away: the relay grew by about 70 kB a visit, and no notice was posted in 140 visits. So there were not many snapshots, but many copies within one.

**Second fix.** A chunk's stamp, which is the nonce and tag of its seal, was already stored once the chunk was saved. It is now stored when the chunk is sent, with no holders, and the chunk is sealed to the same bytes after a restart. `ContentKey::seal_again` yields nothing for another key or input, so no nonce serves two messages. The test is `short_visits::visits_that_end_before_a_snapshots_receipts_store_no_more_copies`.

| The tester's script, at one relay | After the visits | After 60 s online |
|---|---|---|
| First fix alone, one more run | 15.8 MB | 15.8 MB |
| Both fixes, two runs | 6.6 and 7.8 MB | 0.6 and 1.0 MB |

**Wrong guesses.** `Snapshots::make_room` was suspected, but it acts only past 16 unconfirmed snapshots, and the logged runs had two proposals during the commands. Slow reclaiming of the store's files was suspected too, but nothing had been trimmed while the store grew. `space::short_visits_without_edits_leave_few_snapshots` passed all along because it counts blobs, and not the records in them.

**What remains.** No test shows these, which are known from reading the code.
- Snapshots that are orphaned already stay, as does one whose author never opens the board again, loses its rights or rebuilds the board in mid-upload. Freeing those needs a rule at the relay.
- `Snapshots::make_room` forgets the oldest of over 16 unconfirmed snapshots without freeing its blob, unless a confirmed one replaces it. Freeing it there is not safe, since another relay may have seen it confirmed and trimmed by it.
- Commands do not wait to upload or confirm a snapshot, so a board that has only short visits may be trimmed late, and each visit may send a few chunks again.
- A chunk is still stored again after a change of epoch, a power cut that loses its stamp, or once a relay has dropped the topic from its cache.

**Cost.** One row for each upload, and one more small write on the device, with no sync, for each chunk sent.
