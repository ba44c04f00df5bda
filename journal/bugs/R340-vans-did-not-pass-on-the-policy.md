# R340. Vans did not pass the policy on to each other

**Found by** reading what each link tells.

**How it showed.** A van that met only other vans kept an old policy on review. `policy` printed it, and `merge` judged other crews' work by it.

**Cause.** A van told only depots.

**Fix.** It tells vans too, once on each link. They take it only with a depot's signature.

**Test.** `a_van_that_meets_only_vans_hears_of_the_policy`
