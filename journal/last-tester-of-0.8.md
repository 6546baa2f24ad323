# The last model tester of 0.8

A model tester, who wrote none of it, tried the changes from 7ba519e4 on with the command line and five local nodes. The machine was heavily loaded, so no time here is a measurement.
Its review of the changed tests is [with the earlier ones](changed-tests-of-0.8.md#from-7ba519e4-to-649efae6).

## What broke

| Story | Outcome |
|---|---|
| A user who is alone in a group that it made deletes its account. | [It never ended.](bugs/lone-founder-cannot-end.md) Fixed. The first guess was the new removal of other devices, but one device and an earlier build showed it too. |
| A purge times out, the board is brought back, and the command is run again. | [It erased the board.](bugs/repeated-purge-erases-a-returned-board.md) Fixed. |
| A leaver's device returns after the user has become a guest of a detached board, or has rejoined the space by a link. | [It takes the user out of that board.](bugs/followers-lag-their-space.md#what-is-left) Open. By the code a remover's device does the same, which was not tried. |
| An operator with `safeguards` off proposes features "with the new release", as the manual said. | The proposal included `teams`. Nodes of 0.7 then asked for an upgrade, and 0.8 would not start. The manual and the node's error are mended. |

## What the manual had left out

- A board that is brought back beside two relays is purged if the purger then reaches only the other three.
- A guest of a detached board who joins the space by a link keeps its role there, even if that is lower.
- Giving a leaver a role in a detached board does not keep it there. It must be added once it is out.
- An admin's device that is set up after a departure does not pass that on.
- The device that deletes an account, and its backups, can write until another member commits the leave.

## What held

- **Purges** that waited offline, without a majority, across kills or in a backup were refused once the board was back, also when the purger itself had brought it back. Those of boards that were still in the trash, or never in it, went through.
- **Detached boards** followed a leave and a join by a link. An admin that was away, and its backup, undid neither a later guest's add nor a joiner's removal. Two admins at once showed no refusal. An admin outside the follower, or a deleted follower, held up no `sync`. A leaver's offline edit was saved.
- **Deleting an account** changed nothing for a last admin. After a spell without a majority and two kills, no edit of the user's other devices was saved, and neither the key nor an open link code started a device. Two devices could delete at once.
- **Eight admins added at once** after deletions on 6 and on 61 boards, while the first was killed or stopped. With 6 boards their relay was killed too. Every add ended with 0, and the export that each guest made of one board had no deleted content.
  With 61 boards the adds took 12 s, and up to 45 s after a kill or a stop. The machine's load had risen meanwhile, and one plain edit timed out. So `the_turn_passes_on_when_its_holder_dies_or_freezes` now checks in the simulator that the adds end within 20 s.
- **The upgrade from 0.7** worked with `safeguards` on, and with it off: `rolling-restart` stopped no node, and the activation spread from one operator's file. One node went back to 0.7 and forward again. A device of 0.7 wrote until its group took up version 6, and was then told to upgrade.
- The examples of the page on the command line ran in order.

## Following one edit

With only the README and the page on the architecture, every function was where the page said. It left out where messages are defined and where a request enters the owner, and it used "owner" before explaining it.
It also said that all peers sign, which the farthest two of a busy owner do not. All four are mended.
