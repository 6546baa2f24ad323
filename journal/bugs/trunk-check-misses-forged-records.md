# The check of trunk bytes left out forgers' records

Seed 95094960 failed because trunks carried 26 times what devices had sent, against a limit of 20. The fault was the check's: writers with changed code put their records straight on the socket, where nothing counted them.

**Fix.** Those records now count as sent, without their framing. Counting every injected packet was rejected, since a tamperer's replacements would count twice and loosen the check. The limit is unchanged.
