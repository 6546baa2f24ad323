# One liar could keep an attachment from a relay for ever

Seeds 160013103 and 160062111, at c82da240, ended with an honest relay that lacked part of an honest relay's log of an attachment. Meanwhile the relays pulled the same pages without end, at 10 and 50 MB a second.

**Cause.** A liar had spoiled a record late in the log while the relay pulled it. The true story then needs a branch, with its own copy of the start that both share.
The first page began that branch. The second was already held, in the spoiled log, so nothing was stored and the branch never grew. No earlier test had stories that shared more than a page, which is 512 KiB. Boards had the same fault.

**Fix.**
- A page that falls short of a head which the node lacks extends its branch, even if another log has its records.
- Until that branch reaches the head, only the same peer may add to it. Peers take turns, so a liar could otherwise spoil every copy. This is kept in memory, and a restart costs at most a new copy.
- A new copy takes the next free name. Names come from the first page, which all such stories share.
- A claim stays if another story has taken the place that was offered for it.
- A peer whose topic has branches cuts only one run of a page short.

**What went wrong.** Without the last rule both seeds passed, but a page was shared among all the logs, so nearly no run could be checked. Each one that the liar spoiled became another branch, which was pulled in turn. One run of an early script reached 157 logs, and another did not end in three minutes. With it they ended at 2 to 49 logs.

**Cost.** Several honest peers may each begin a copy before the first is whole. In the script, relays store up to 208 records for four stories of 148.

The tests are in `long_stories.rs`. Its attachment has 250 chunks, because one of 100 also arrived without the second rule.
