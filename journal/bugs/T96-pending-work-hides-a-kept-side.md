# T96. Pending work hides a side that was kept

**How it shows.** A crew keeps `A` of the sides `A` and `B`, and that merges. Another crew has written `C` over both, unsent. A branch with that write on the new mainline reads `C`, with no mark.
The depot then makes the conflict of `A` and `C`. A pending revert of the first `A` hides the kept one too, but that key is marked provisional.

**Cause.** A branch applies its pending commits by values, so it takes the kept `A` for the one that `C` replaced.

**Harm.** In 12 histories, a plain write over such a view never replaced the hidden side.

**Fix.** A van holds its own merged commits, so it can name some of mainline's writers after all. A branch now looks for those that a pending commit from elsewhere, or a reverted one, had not seen.
Where mainline still has such a write's value, the value is that write's, and only work that had seen it replaces it. This changes no merge, and costs nothing while the branch has only its own ordinary commits.

The first version left the test for a put-back going by values alone. So a save that resolved such a side away could be sealed as a put-back, and the side stayed. Seeds 173035783 and 173051019 found that.

A van cannot read other crews' commits. [Every unmerged key that mainline has overtaken is marked](../a-van-marks-what-mainline-has-overtaken.md).

**Tests.** `crates/larchdb/tests/merging/a_guess_is_never_taken_for_a_fact.rs` and `testing/model/tests/a_branch_shows_a_kept_side.rs`.
