# The browser's test of claims failed in one run of five

`a synced provider tells of a claim` assumed that Bo would read at some relay other than the one that makes the claim. On loopback all five are equally near, so he chose the claimant by chance, and got all 40 edits from it.
The log of twelve runs showed it: four had 40 edits before the claim was told. The product was right, and the test was wrong.

Bo's line now does not reach the claimant, as the command line's test of the same thing names another relay. Every assertion stays, and the edits must now arrive by the relays' repair. It then passed 18 runs of 18 on a loaded machine.

The same run of CI had a failure in Rust, whose name was cut from the log. Seven runs of the end-to-end tests and ten or more of each other test that uses real time or random input did not repeat it. CI now ends with the names of what failed.
