# S54. A depot took a remade branch's commit for a disk image's

**Found by** a tester. The fix of S41 caused it, and e7d3cb9 passes.

**How it showed.** A script made a branch, saved, merged and deleted it, twice within a second. The second commit came in a bundle, and its keys were in conflict with the values that it had replaced.

**Cause.** Two commits are taken for an image's and its original's if they agree in author, life, branch, height and the second of their first save. These did.

**Fix.** A commit of a local branch dates its first save back by a second for as long as its replica holds another with the same start. An image and its original hold the same earlier commits, so they still agree.

**Test.** `a_branch_that_is_made_again_within_a_second_is_no_image`, in `copies_drop_nothing_on_a_guess.rs`.

**Cost.** Such a commit's first save is dated a second or so early.

**Not taken.** Going by the bundle's list of its maker's commits, since a carrier does not pass that on.

**What is left.** A tester found that with `--change-days 0`, a `gc` between the two branches drops the first commit, so the second is not dated back. No fix was tried.
`checks/open_bugs/gc-makes-a-remade-branch-an-image.sh` is expected to fail.
