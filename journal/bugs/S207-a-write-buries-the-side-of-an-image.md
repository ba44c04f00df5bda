# S207. A write buried the side of an image

**Found by** the crew model, at seeds 150803303 and 151201779.

**How it showed.** A disk image put a key back, and its original's commit was reverted, so mainline had `meadow|orchard`. A crew that was shown only `meadow` wrote `wood`, and `orchard` went with no conflict.

**Cause.** The revert is what puts the image's put-back in doubt, and so makes it a side. The crew's write buried the revert, and a depot skipped a buried withdrawal before it noted what that doubts.

**Fix.** Under rule 13, a buried withdrawal still doubts a twin. An image cannot tell that it is one, so every commit with a put-back names the rule.
Naming it in every revert would also do, but operators revert on depots, and that would hold up any depot that is yet to be upgraded.

**Cost.** Two bytes in such a commit, which a depot of 0.3 holds back. Put-backs that 0.3 made merge as they did.

**Test.** `a_write_keeps_an_images_side_that_it_never_saw`, in `testing/model/tests/doubts_end_right.rs`.
