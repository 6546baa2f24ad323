# A bucket's credentials were misread as people save them

**Found by** a model's review of 230106d0, by reading.

**How it showed.** A byte order mark, a comment after a value or a section, or `export` hid the keys, or picked another profile's.

**Cause.** The file was parsed by hand.

**Fix.** The `configparser` library reads it. A value ends at its first space, since a secret may contain `#` or `;`.

**Test.** `files_are_read_as_people_save_and_annotate_them`.

**Cost.** One small dependency.
