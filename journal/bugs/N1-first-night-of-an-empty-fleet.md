# N1: in a fleet that started empty, a van with a large upload never got mainline

**Found by** an earlier review.

**How it showed.** A van with no mainline yet uploaded over 256 KiB, and another crew's commit merged first. Every later `sync` exited
with 3, "mainline … is no longer retained".

**Cause.** The depot made a step from the empty mainline that drew on the van's own commit. The van looked for that start among its
stored mainlines, and the empty one is never stored. Behind that lay a wider fault: the step stayed the cheapest route, so it was
chosen again after each failure.

**Fix.** The van knows the empty mainline in such a step. And nothing that failed is tried again unchanged:

- A van stores the names of steps that it could not apply, and sends them when it asks the way. It is then given only plain
  steps that it has not tried, and at last compares trees.
- A commit that cannot be decoded is asked for whole, and then as its stored trees. One that cannot be encoded goes as trees.
- A depot that cannot encode a step publishes the mainline without a delta, and goes on to the next.

**Tests.** `a_van_with_a_large_upload_gets_the_first_mainline_of_an_empty_fleet` in `tests/every_night_ends.rs`, the unit tests in
`src/tests/what_failed_is_not_tried_again.rs`, and the simulator's episode `FirstNight`.

**Cost.** Two optional fields in requests, and one small record on a van. A false commit is decoded in three forms before it is refused.
