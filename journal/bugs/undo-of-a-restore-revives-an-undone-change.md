# Undo of a restore brings back a change that its author has undone

A model tester coloured a shape offline while a colleague's restore took it off, so the change went into “Changed during a restore”. The tester then undid the colour, which had no effect and used up that step. The colleague undid the restore, and the shape came back with the colour. In release 0.8 it came back with none of the changes.

`MovedChanges.settle` [puts back all that it has kept](undo-of-a-restore-loses-work.md), and an Undo of a change that is already taken out leaves no trace in the document.

This is open, and no fix has been tried. Nothing is lost. The marked test is in `web/tests/app-undoing-restores.test.ts`.
