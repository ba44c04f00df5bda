# N40. Three simulator seeds in which the checker was wrong

**Found by** searches of fresh seeds. The product is unchanged. The first two seeds lead elsewhere since `6bfb7f1`, so each case has a script.

| Seed | What happened | What the checker does now | Script |
|---|---|---|---|
| 11020209 at `6bfb7f1`, `SavesSurvive` | A depot's saves had cancelled out, and its branch was behind mainline. A revert moved the branch, which makes the documented empty commit, and then made its own. The checker took the first for the revert | It knows that commit by its message. The commit must be empty, and must leave no save unsealed. It no longer passes for a failed command's work | `a_revert_may_follow_saves_that_cancelled_out` |
| 11020607 at `6bfb7f1`, `SavesSurvive` | A disk image had its original's later commit, and was stopped before it sealed its old saves. Its next save sealed those as joins first. The checker expected the new save in that commit | Before a write to an image it makes an empty save and audits that, as it made a commit first for copied files. The script also makes the save in one step, and finds it on the branch and in a commit of its own | `an_image_keeps_a_new_save_apart_from_those_that_it_doubts` |
| 12008578 at `27f49c3`, `Converges` | A copy had an unsent merge in its inbox, which the checker took as owed. The copy joined the merge's values in its place, as documented, and those merged | The join is owed in place of the commits that the audit saw it replace | `a_copy_delivers_a_join_in_place_of_a_merge_that_it_had_not_sent` |

**Limit.** Seeds no longer make an image's sealing and its next save in one step. None that did could pass. The scripts were not run against the old checker.
