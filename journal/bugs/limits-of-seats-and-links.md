# Five ways to keep a device waiting for its seat

These were stated limits of 0.4.0, found by reading the rules. None loses data. Those that are still open have a test that is expected to fail.

## A member copies the public key of an unused package

No two leaves may share a key, so the add leaves that device out, and it must ask a member for a seat. Both leaves are well signed, and nothing shows whose key it is.
Another published package does not help, since the member can copy them all. A fix needs each leaf to prove that it holds its encryption key, which is a new version of the rules.

We built a way round that, and [kept it as a patch](limits-of-seats-and-links.patch). The committer decides adds before requests for a seat, which needs no new rule.
The newcomer then gets its seat if the copy comes in the same epoch. It still waits if the copy came an epoch earlier, and the member can choose when to send it. So the patch would only cost a second draft.

We did not build the proof. Only published packages would need the proof, if a leaf that has one evicted a leaf that has none. But an X25519 key cannot sign, so that takes XEdDSA or keys derived from Ed25519 ones inside mls-rs's key generation.
It would also gain little: the same member can commit the add with a useless Welcome, after which the newcomer waits in the same way.

`a_member_who_takes_the_key_of_a_published_package_keeps_no_device_waiting`

## A thief spends its user's allowance

This is fixed for a device that the recovery key has started, which may overdraw by 60 s more than anything that a thief can ask. Relays also keep four places for such requests when the user's share of the pool is full.
It needs no new version of the rules, since no earlier epoch can hold an intent that was over its allowance, and those that were within it cost what they did. An account of its own would have needed one.
Sharing the overdraft for new keys would not do, because the thief can spend that with `ShareKeys`, as the test now does. The cost is that a user with changed code gets six more changes in a burst.

A device that a link code made cannot be told from one of the thief's own. It still waits, but the device that linked it can revoke the thief at once.

`a_thief_who_spends_the_allowance_keeps_no_recovered_device_waiting`

## A link's holder delays other joins

All who hold a link draw on one allowance, and anyone can make up users, so no share for each holder is possible. Only a limit on a link's uses would bound it, which is a new feature. An admin can revoke the link.
Letting sound joins overdraw, as a recovered device now may, does not help. A join can look sound and still be refused, by copying another leaf's key, and 4,500 sound ones by made-up users shut out everyone.
Nor would it help to take a join only from its author's own session, which needs a token. The holder can commit as the link's seat, and the relays that vote see no tokens.

What mended the delay was the committer's order. Each refused join costs the link 10 s, and joins were taken as they came, so 150 bad ones held up a sound one for a quarter of an hour.
A committer that refuses a join and leaves others waiting now tries them all, and puts those that succeed first. No rule changes, so it works at once. Only such an epoch is drafted three times.
Made-up users that do join [cannot be told from real ones](../../docs/guarantees.md#theft-and-loss). 
Some thousands of bad joins also filled the link's 8 MiB in the relays' pool. A join now gets that room only from its author's own session, and only four times. Other joins get a member's share of 64.
So a holder needs as many admitted users to fill it as it would need to fill the group. That costs a pass over the pool for each join.

`a_links_holder_with_changed_code_delays_no_other_join`, `nor_does_it_fill_the_links_room_at_the_relays`

## Two devices race for one link code

A relay that held two claims endorsed neither, because it did not remember which came first. This is fixed: relays [agree on one](member-k8-two-replacements.md#paxos-after-all), by hash if neither is locked yet.
We had rejected such a tie-break, since a thief who has the code can grind a key and win a race that used to shut both out. But that thief could as well have used the code a second sooner, and the user sees the same in both cases.

`of_two_devices_that_use_a_code_at_once_one_gets_it`

## A member that leaves ends every link

It may have seen a link, whose secret would open later epochs to it. We listed this as impossible to mend, and a model reviewer pointed out that an admin's removal may already keep the links, so it is a choice.
A link can now [outlast leavers](../rules-version-4.md#terms-for-links), if its maker says so.

`a_viewer_that_leaves_ends_no_link`
