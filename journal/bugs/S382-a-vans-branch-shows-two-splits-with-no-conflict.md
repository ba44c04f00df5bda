# S382. A van showed both splits of a lot

**Found by** a turmoil of the real programs.

**How it showed.** Two crews chose differently among rival splits. The van that heard first showed all four pieces with no conflict, until its own choice merged.

**Cause.** That of [T96](T96-pending-work-hides-a-kept-side.md): its pending choice seemed to replace the side that the other crew had kept.

**Fix.** [Every unmerged key that mainline has overtaken is marked](../a-van-marks-what-mainline-has-overtaken.md). So are the pieces of every rival split among which such work chose.

**Test.** `the_pieces_of_rival_splits_are_guesses_while_the_choice_between_them_is`
