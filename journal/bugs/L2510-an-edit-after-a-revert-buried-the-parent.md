# L2510: An edit after a revert buried the parent

**Found by** an independent test.

**How it showed.** A van reverted its split after it had sold a piece. It showed that piece with no conflict, and one more edit replaced the whole lot.

**Cause.** The van's guess undid a write only if mainline still had its value.

**Fix.** Otherwise it now sets what the key gets back against the later value, as a depot will.

**Test.** `a_van_shows_its_edit_of_a_reverted_piece_as_a_conflict`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`.
