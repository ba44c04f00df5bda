# S382. A van showed both splits of a lot

**Found by** a turmoil of the real programs.

**How it showed.** Two crews chose differently among rival splits. The van that heard first showed all four pieces with no conflict, until its own choice merged.

**Cause.** That of [T96](T96-pending-work-hides-a-kept-side.md): its pending choice seemed to replace the side that the other crew had kept.

**Fix.** A branch shows that side wherever the ledger proves that it was written again. Either mainline's conflict names a new commit for it, or another side has gone and nothing can have withdrawn that one.
A device has no such ledger, and a side's author may have undone it in a commit that the van cannot read. The key is then only marked provisional, as are the pieces of every rival split.

**Test.** `a_resolution_is_in_conflict_once_another_has_kept_a_side_that_it_dropped`, in `crates/larchdb/tests/a_guess_is_never_taken_for_a_fact.rs`.
`the_pieces_of_rival_splits_are_guesses_while_the_choice_between_them_is` is beside it.
