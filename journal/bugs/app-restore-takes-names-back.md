# A restore made later members "Unnamed"

**Found by** a model tester of 230106d0, in Chromium.

**Cause.** Editors' names are in the document's map `people`, which a restore takes back like everything else. Only members who were present were recorded again.

**Fix.** A page remembers each name that it has seen, and a writer's page records any that goes missing.

**Test.** `a restore keeps the name of a member who joined later`, in Chromium.

**Still open.** An editor who has never opened the board has no name in it.
