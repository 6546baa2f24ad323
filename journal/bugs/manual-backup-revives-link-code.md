# A backup made an expired link code work again

Found by a model tester of b09d033, who followed the manual.

**How it showed.** `device link` ran offline, and the home was backed up and then synced. Two days later the backup was restored. For one code in two, the code was unused again and made a device.

**Cause.** A code's hour starts when its package is published. The backup published a second package, and a directory kept the one whose record had the greater bytes.

**Fix.** Of a code's packages, the one that expires first counts. A device also does not publish a code that its directory already has, but that alone would not do, since a backup publishes before it has read.

**Test.** `a_backup_does_not_revive_a_code_that_was_made_offline`. Its first version passed without the fix, because a device that has just been cut off still knows the date and published the codes at once.
