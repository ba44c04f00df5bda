# N2181. Reading a photo stopped at a revoked depot

**Found by** an independent test of 0.4.0.

**How it showed.** `larch attachment` exited with 6 and never asked the good depot.

**Cause.** It dialled every address that it had ever been told, and went on only after a network error.

**Fix.** It dials the depots in good standing, from the list that `serve` uses, and goes on after a refusal.

**Test.** `a_revoked_depot_that_answers_keeps_no_van_and_no_photo_from_the_others` and `a_photo_is_read_past_a_stranger_at_a_depots_address`.
