# Two things that 0.9 said about 0.8 were untrue

**Fixed in words.** A model tester found both with the two releases' command lines and five local nodes.

- Release 0.8 leaves and deletes a user's groups before it ends the account. If it was killed in between, 0.9 refused the deletion and said that nothing was changed, although those groups were gone. The refusal no longer says that, and asking again ends the account. No test shows this.
- The changelog said that groups take up version 7 once their devices have upgraded. But with `amendments` on, a group that 0.9 founds has it at once, and so has a board that 0.9 detaches. Colleagues on 0.8 could not open that board, and their removals and offboardings failed there.
  One who had an unsent edit on the old board got exit 3 from `sync` and `account delete`. The changelog now says to upgrade the apps first.
