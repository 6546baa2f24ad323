# A restore made later members "Unnamed"

**Found by** a model tester of 230106d0, in Chromium.

**Cause.** Editors' names are in the document's map `people`, which a restore takes back like everything else. Only members who were present were recorded again.

**Fix.** A page remembers each name that it has seen, and a writer's page records any that goes missing.

**Test.** `a restore keeps the name of a member who joined later`, in Chromium.

## What nobody else can know

An editor whom the command line has added has no name until it opens the board, since only its own browser knows that name. `an editor whom the command line has added has its name at once` is expected to fail.
Its list of boards could set the name, at the cost of an epoch and of reading each group's roster. That was not built, and would not help while that user is away.

A browser that signs out offline sends nothing and erases its keys. To every other device it is the same as one that stays offline, so no list can tell them apart, and no test can ask for that.
