# Five ways to keep a device waiting for its seat

These were stated limits of 0.4.0, found by reading the rules. None loses data. Those that are still open have a test that is expected to fail.

## A member copies the public key of an unused package

No two leaves may share a key, so the add leaves that device out, and it must ask a member for a seat. Both leaves are well signed, and nothing shows whose key it is.
Another published package does not help, since the member can copy them all. A fix needs each leaf to prove that it holds its encryption key, which is a new version of the rules.

`a_member_who_takes_the_key_of_a_published_package_keeps_no_device_waiting`

## A thief spends its user's allowance

A device that a link code made cannot be told from one of the thief's own. One that the recovery key started can. Giving it an account of its own changes the roster's hash, and so needs a new version of the rules.
Letting it overdraw does not, but any user can start devices with its own key, and would then be past the promised limit on churn. The new device can revoke the thief without a seat, which ends the wait.

`a_thief_who_spends_the_allowance_keeps_no_recovered_device_waiting`

## A link's holder delays other joins

All who hold a link draw on one allowance, and anyone can make up users, so no share for each holder is possible. Only a limit on a link's uses would bound it, which is a new feature. An admin can revoke the link.

`a_links_holder_with_changed_code_delays_no_other_join`

## Two devices race for one link code

A relay that held two claims endorsed neither, because it did not remember which came first. This is fixed: relays [agree on one](member-k8-two-replacements.md#paxos-after-all), by hash if neither is locked yet.
We had rejected such a tie-break, since a thief who has the code can grind a key and win a race that used to shut both out. But that thief could as well have used the code a second sooner, and the user sees the same in both cases.

`of_two_devices_that_use_a_code_at_once_one_gets_it`

## A member that leaves ends every link

It may have seen a link, whose secret would open later epochs to it. We listed this as impossible to mend, and a model reviewer pointed out that an admin's removal may already keep the links, so it is a choice.
Letting an admin decide the same for those who leave would be a new feature.

`a_viewer_that_leaves_ends_no_link`
