# Cut from cli.md

These reasons and details left [the page](../../docs/cli.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Options and exit codes

The board's map `tessellate/postponed` records which of those edits have been made, so that a backup of the home does not repeat them. A backup that has been removed asks a relay instead, and does not call those refused.

## Users and devices

| Command | Does |
