# A power cut could take an edit that a device had shown

**Found by** the audit of 1d3264e, for a killed process. That was [fixed](../storing-what-is-shown.md), also [in Node.js](client-node-kill-loses-shown.md). The rest was listed under what cannot hold, until a model reviewer pointed out that its reason is a cost.

**How it showed.** A device shows another member's edit, and loses power before its disk has synced. A killed browser is the same. It would read the edit again, but it is removed first, so its last copy lacks it. Members and relays keep the edit.

| Option | Verdict |
|---|---|
| Show an edit only once it is durable | Every edit would wait for each reader's disk. |
| Let a removed device read up to its removal | It would also get edits that it never had, such as a month's if it was away for that long. That weakens removal to mend a copy. |
| Remember in memory what each session was sent | The removal may come days after the power cut. |
| Store how far a live reader was served when it leaves, and let it fetch that far | Chosen, in the relay's `serving/last_sent.rs`. The device gets no record that was not on its way to it anyway. |

The row also has where the logs begin for a newcomer. The first draft lacked that, and would have given a removed guest the history that was hidden from it as a member.

The test still failed, since the cut had also taken the device's joining, and with it the keys. A device now starts a sync of its store when it joins, and waits for nothing.

**Cost.** One row of 90 bytes and about 12 more for each log, when a live reader leaves a board that was read or edited in the last five minutes. A daily pass erases those that are a week old. The first draft put the week first in the key to spare that pass, and a move of shards then left the rows behind. A removed device gets at most 64 pages.
Whoever has a copy of a device's store can fetch, after its revocation, what the original was sent before. It opens only with keys that the copy had, and could have been fetched until then.

**Three gaps were closed later.** Only the relay that sent the edit knew of that, it sent no large edit's content, and it hid from every device what a snapshot hides from newcomers.

| Gap | Fix |
|---|---|
| The device returns to another relay. | The owner tells its peers when the reader leaves. Asking then fails if that relay is down, and telling at the removal fails if it died before. The price is four small messages and rows for each such leaving. A liar gains nothing later than the removal, since a peer takes the word only for a member, and only as far as its own logs go. |
| The edit was large. | The device may fetch a large edit's blob from its own time. The id is a salted hash inside the sealed record, so naming it shows that the record was sent. |
| A snapshot covers it. | The row begins where the logs begin for this device, while that is still known. |

**What no design closes.** A device that shows an edit before its own disk has it can lose it, and must then get it from relays.

1. Let its relay fail in the same instant. All that survives is then the same as if the device had lost power a moment sooner and never been sent the edit. A design that returns the edit in one case hands a removed device an unsent edit in the other.
2. Let it return after relays have erased the record. Only a snapshot has the edit, merged with later ones and sealed with a later key. A design that keeps each record for any reader that may return frees nothing, and erases no deleted content.

So the choice is between a durable write before every showing, a removal that lets a stolen device read on, and this. The week and the 64 pages are our choice of bound in the second case.

**Tests.** `a_reader_that_loses_power_and_is_removed_keeps_what_it_has_shown`, and `crates/sim/tests/edits/last_sent.rs`.

**A false alarm.** Seed 81010353 said that a removed device was handed a later record. That record had been forged and sent to it live before the removal, and a writer handed it in again afterwards.
The check had not dated forged records, so it took the second sending for the first. It now dates them, and so also checks them.
