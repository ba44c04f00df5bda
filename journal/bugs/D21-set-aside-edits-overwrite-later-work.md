# D21. Edits that were set aside overwrote later saves

**Found by** an audit.

**How it showed.** A crew entered its lost edits again, as it was told to, and later took them back. The next sync could read the
old edits, and put them on mainline with no conflict. The fix of D1 brought this in.

**Cause.** Taking back compared values, so a key that was written and put back looked untouched.

**Fix.** The record notes the replica's life, and the branch's mainline and count of moves. Unless all three are the same, its edits
come back as joins. An undo can lower the count again, so it clears the note.

**Tests.** `edits_that_come_back_replace_no_later_save` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** After any save or new mainline, every edit that comes back and differs is a conflict, even on a key that nobody touched.
A van does not keep enough history to tell for each key.
