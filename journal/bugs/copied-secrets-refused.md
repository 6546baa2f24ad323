# Right secrets were refused as people copy them

A model tester had a token refused for a line break or a byte-order mark, and a recovery key for a capital, an invisible space or being in a UTF-16 file. Each kind of secret was cleaned in its own way.

`clean_secret` now does it for all. The test is `a_token_and_a_key_are_taken_as_people_copy_them`. It costs nothing.
