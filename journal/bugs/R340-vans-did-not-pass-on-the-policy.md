# R340. Vans did not pass the policy on to each other

**Found by** reading what each link tells.

**How it showed.** A van that met only other vans kept an old policy on review. `policy` printed it, and `merge` judged other crews' work by it.

**Cause.** A van told only depots.

**Fix.** It also tells a van that is further from a depot, or that it meets in a one-off sync. Telling every neighbour made a small night too costly. They take it only with a depot's signature.

**Test.** `a_van_that_meets_only_vans_hears_of_the_policy`
