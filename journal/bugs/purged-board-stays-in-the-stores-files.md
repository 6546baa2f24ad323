# A purged board stayed readable in the store's files

**Fixed.** A model tester found this with the npm package in Node.js. The board's text and its attachment were in the LevelDB files after two restarts.

**Cause.** Erasing a purged board only deleted rows. Clearing a group also has the store shred them.

**Fix.** A purge does that too, if the device had any of the boards. The package shredded only within a call or at the next start, and now does so after any such write. `a purged board leaves the store's files` shows it.

**Cost.** Each such purge compacts the store once.
