# S54. A depot took a remade branch's commit for a disk image's

**Found by** an audit. The first fix of S41 caused it, and e7d3cb9 passes.

**How it showed.** A script made a branch, saved, merged and deleted it, twice within a second. The second commit came in a bundle, and its keys were in conflict with the values that it had replaced.

**Cause.** Two commits were taken for an image's and its original's if they agreed in author, life, branch, height and the second of their first save.
Dating the second one back failed once a `gc` had dropped the first.

**Fix.** Under [rule 4](../disk-images.md), twins share a random id, and no clock has a say.

**Tests.** `a_branch_that_is_made_again_within_a_second_is_no_image` and the one after it, in `copies_drop_nothing_on_a_guess.rs`.
