# F211: A large check-in made a copy's other edits conflict

**Found by.** The review of known issues.

**How it showed.** After 65 edits were checked in, a copy's edit of another feature was a conflict.

**Cause.** Word of over 64 keys named none, and stood for all.

**Fix.** It has their span, and up to 4,000 keys a Bloom filter. Both follow the old fields, so 0.3.0 reads the word as before.

**Test.** `word_of_a_large_check_in_covers_its_keys_and_spares_others`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** Up to 800 bytes in that commit. Needless conflicts within the span remain, and grow with the number of keys.
