# T443: a new key merged a thief's written-off commit

**Found by** a review of the operator's tools.

**How it showed.** A stolen van was found and given a new key. Its false edit then merged.

**Cause.** The new key adopted all unsent commits, and an adoption outweighed a write-off.

**Fix.** Review holds such a commit: see [T301](T301-a-write-off-lost-a-revoked-vans-work.md).

**Test.** `a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator` in `a_member_stays_within_its_limits.rs`.
