# Unblocked users counted towards the blocklist for good

**Found by** a model tester, by reading.

**How it showed.** After 20,000 users had ever been blocked, nobody else could be.

**Cause.** An unblocked user stays in the list, to outrank old copies.

**Fix.** A full list forgets those that were unblocked longest ago.

**Test.** `an_unblocked_user_makes_room_in_a_full_list`.

**Cost.** A node that was away all that time can bring such a user's block back.
