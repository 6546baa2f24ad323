# Changing the token key, and limiting a token

## Problem

A stolen token key admitted users for good, and so did a leaked token that named no user. Both were known issues with tests that were expected to fail. The options below were reasoned through, and only the chosen ones were built.

## The key

| Option | Why not |
|---|---|
| Edit the key in every file. | It is in the hash that amendments follow, so devices with the old file would refuse the next one. |
| A setting of each node | It is the least code, and 200 files to edit at the peak's size, with a thief admitted wherever one is missed. |
| The old key signs its successor. | The thief can do that too. |
| A link in the chain of amendments | A generation restarts work on votes, which tokens have nothing to do with. Two proposals at once could also fork the chain. |
| **A list that three operators endorse, of which the latest wins** | Chosen. Only that one list is kept, and it spreads as maps do. |

Lists are ordered by the generation of their endorsers, and then by the proposal's date. With a count, two proposals made side by side would tie, and editions could not tell them apart. Endorsers refuse a date over a day ahead.
A list from an earlier generation is still taken, or a node that learnt of a rotation first would never agree with the others. So three retired keys can name a token key until today's keys have endorsed a list, which then outranks all of theirs.

**The trap** was on the device. It took an offered token only if that was better than its own, judged by the key that it knew. A device that is shut out is sent no charter, so it would have thrown away every token of the new key. It now takes what the app offers once it is refused and offline.

## The limit

A budget of bytes for each token would bound the damage more exactly. But owners charge bytes and only gateways see tokens, so every submission would have to name its token, and a thief would spend the budget of all honest users.
A count of new users needs one row at the gateway for each, and leaves those who were counted alone. It reuses the monthly allowances, which refill. Nodes count separately, as for every quota, so a thief gets the limit at each node.
An honest user can be refused at a node that it has never used while a thief keeps the allowance empty. The maker then issues another token.

`Holder` encodes its first two cases as the `Option` that it replaces did, so stored tokens and servers that sign them need no change.

A model tester found that two tokens with the same limit and expiry were one token, with one allowance, since Ed25519 signs alike each time. Such a grant now has a serial.

## Counting across nodes

A thief used to get the limit at every node. Only the last of these ways was built.

| Option | Why not |
|---|---|
| Give each node a share of the limit. | A user counts at every node that it has used, and one region may have all of an app's newcomers. Tokens of 0.6 would admit far fewer than they say. |
| Count at one owner in each relay. | Every greeting would wait for that node, and the thief still gets five allowances. |
| Tell every node directly. | At the peak's size each of 200 nodes would keep a trunk to all others. |
| **Tell one owner in each relay, which tells its own gateways.** | Chosen. |

We had first ruled that out, since a lying relay could spend any token's allowance at the other four. But the news carries the token, and a liar that has seen one can spend it by connecting anyway.
Each node now stores a row for every user of a limited token, and each new user costs one message and one check of a signature at each node. `a_tokens_limit_holds_for_all_nodes_together` shows it.

No count can be exact, since a relay that is cut off must go on admitting, and two nodes may admit at the same moment. The news is also not sent again, so a node that is new or was away has the allowance once more. Copying the count from peers would mend that part, and was not built. `so_it_does_at_a_node_with_a_new_disk` is expected to fail.

That a store's key cannot be changed was listed with this bug. The manual says so, and a call to change it would be a feature. It would not help against a thief who has the files, which takes a revocation.
