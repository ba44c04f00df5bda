# S204. Mainline's side of a branch's conflict had no author

**Found by** checking a record of clients' requests.

**How it showed.** `conflicts --author` missed a conflict on a depot's local branch.

**Cause.** A branch knows mainline only by its values.

**Fix.** A depot looks up the writers of each such key. A van lacks them, and names that side only once its work has merged. A depot can no longer make a damaged older commit again from its mainline if that commit resolved such a conflict, and must fetch it.

**Test.** `crates/larchdb/tests/merging/a_guess_is_never_taken_for_a_fact.rs`.
