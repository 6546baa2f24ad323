# Cut from cli.md

These reasons and details left [the page](../../docs/cli.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Options and exit codes

The board's map `tessellate/postponed` records which of those edits have been made, so that a backup of the home does not repeat them. A backup that has been removed asks a relay instead, and does not call those refused.

A command that has succeeded stays for up to 3 s more if a snapshot or a checkpoint is under way, since relays need those to drop what is old.

Without them `board set` and `unset` *postpone* the edit and exit with 3, and other commands that alter the group exit with 1. A member's `set` is postponed too if it can read no relay.

`show` and `export` include postponed edits, and adds and links wait for them.

If they cannot sync, both commands also read the relays in reach once the edit is saved, and repeat it if it has lost to a value whose author had not seen it.

While a former writer's edit of the key may yet count and win, they exit with 3. A later command then repeats the edit only if that one has won, and nobody has edited the key since. A member's `unset` that finds nothing to delete, and cannot sync, exits with 1.

## Users and devices

| Command | Does |

**`changes [--all] [--dismiss]`.** Lists the changes that are waiting, and with `--all` every refusal and the latest successes. `--dismiss` lists those too, and then forgets them. It first asks what has become of those that are waiting, and exits with 3 if its relay has no majority to tell, or no relay answers within 5 s.

**`device revoke DEVICE`.** Revokes a device and all that it linked, but for those named by `--keep`. `--with-recovery-key` also undoes a stolen device's revocations of this device and of those named by `--keep`, which get their seats back. It exits with 1 if it has revoked the device but could not keep one of those.

**`recover`.** Sets up an empty home from the recovery key. The key is never stored, so run it again if it exits with 3. A home in which only a replaced key was tried counts as empty. It exits with 1 if a group has no room for the device, which is set up all the same.

## Tokens

Nodes tell each other whom they have admitted once `safeguards` is on, so allow for all your users. Until then each counts by itself, as does one that is new or out of touch. A node goes on admitting those whom it has counted, and a device that one node refuses tries others.

## Groups

**`group create [--title TITLE] [--owner USER]`.** Makes a group with this user as its admin, and prints its id. With an owner, it exits with 1 and makes none if no majority is in reach.

## Boards

**`board export BOARD --yjs`.** Syncs, then writes the whole document as one Yjs update. `--with-refused` adds this device's refused edits, so that an import can save them. After a removal it writes the last copy, and fails if that is empty. If it cannot sync, as after a removal, it leaves an `--output` file that has content alone.

**`attachment get BOARD ID`.** Downloads it, and waits if its author is still uploading. It fails if no member can have made the id. It writes nothing until it has all of it, and after a timeout the next call goes on. Both commands show a progress bar on a terminal.

**`attachment list BOARD`, `attachment remove BOARD ID`.** Lists attachments, or removes one. A removal leads to a snapshot, and relays erase the attachment a day after that, unless a version holds it.

If the device's store is damaged, `board export` and `attachment get` still give what is left of its own copy, unsent work included, and other commands fail. An export that may lack something is printed, and exits with 1. That includes every one with `--yjs`, which also overwrites no file.

An import takes what `Y.encodeStateAsUpdate` returns, and repeating one is harmless. One that finds nothing new, or begins a history, needs a majority, so run it again if it exits with 3.
