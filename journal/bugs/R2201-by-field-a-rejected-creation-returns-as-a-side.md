# R2201. By field, a rejected creation returns as a side

**Found by** `python -m checks.taking_back`, seed 5139.

**How it showed.** A crew deleted a record, created it anew, and put the first record back. One run rejected all three commits. The crew's later deletion and creation were accepted, and the rejected record became a side of a conflict. Nothing is lost, and it does not show without merging by field.

**Cause.** A cancelled put-back counted as no act at all. So the crew's later deletion seemed not to know that the creation was gone, and counted as built on it. A withdrawn creation stays while a write rests on it.

**Fix.** Under rule 17, a cancelled withdrawal keeps those of its targets that are rejected too. That changes only what later writes knew. The first idea was to leave such a put-back out of the rejection, but two separate rejections would still have shown the bug.

**Test.** `by_field_a_rejected_creation_is_no_side_though_its_put_back_is_rejected_too` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
