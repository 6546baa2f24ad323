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

**Cost.** One row for each upload, and one more small write on the device, with no sync, for each chunk sent.

## Snapshots that no notice names

Two kinds stayed for good: one whose author never posted the notice, and one that a relay forgot among over 16 unconfirmed ones. Freeing either at once is not safe, since another relay may yet see it confirmed and trim by it.

**Fix.** A relay keeps a row for each blob whose first chunk a writer has signed with the stream id `snapshot`. Its author had read no more than the board held then. So the next trim notes the board's heads, and a later trim that reaches them frees the blob, unless it is on the list.

**Options.**

- A notice before the upload would say what it covers. But it waits behind refused edits at a quota, and the list forgets it like any other.
- Freeing by age could free a snapshot that is confirmed elsewhere and not replaced.
- Noting the heads when the chunk arrives would save one trim. But the relay may then lag behind what the author has read.
- The old mark of two bytes was not enough: one attachment in 65,536 begins with it by chance. For that reason orphans from earlier releases stay. Without the signature, a lying relay could have had an attachment freed.

**Tests.** In `snapshots::freeing`: `a_snapshot_whose_author_never_posts_its_notice_is_freed`, `snapshots_that_a_relay_has_forgotten_among_many_unconfirmed_ones_are_freed` and `a_snapshot_whose_notice_is_only_late_still_counts`.

**Cost.** A signature check and a row for each snapshot, and a short scan for each trim.

**What remains.** A chunk that is not saved yet is stored again after a change of epoch, a power cut that loses its stamp, or once a relay has dropped the topic from its cache. The copies go with the blob.
