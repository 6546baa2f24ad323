# Three relays can make up a checkpoint

**Open.** A model reviewer found this by reading. Release 0.7 has the same code.

`Member::resume` takes any certified checkpoint whose hashes of keys continue the device's own. Nothing ties the checkpoint's committer, or its key, to the group that the device knew.
So three relays with no member can make one up, with a committer of their own and the victim's public standby. The victim then seals under their key, and its chores even share the old keys with them.

The reviewer's proposal is that a device seals and shares nothing until the key links from the new key reach one that it already held. An honest checkpoint's history is unbroken, but for resets, which need a rule of their own.
