# S166. A pick joins a side that was only respelt

Release 0.3 does the same. A join replaces nothing, so nothing is lost.

**Found by** the crew model, at seed 174031225.

**How it shows.** By field, a crew resolves a conflict to one of its sides in another spelling, commits, and undoes that. A cherry-pick of the undo then commits a join that the model does not expect. With one spelling it does not.

**Cause.** The pick compares the undo's two states by their bytes, and so takes the side in its first spelling for one that the undo wrote.

**Fix.** It compares them by value.

**Test.** `a_pick_of_an_undo_joins_only_what_that_wrote`, in `testing/model/tests/spellings_make_no_conflict.rs`.
