# T443: a new key merged a thief's written-off commit

**Found by** a review of the operator's tools.

**How it showed.** A stolen van was found and given a new key. Its false edit then merged.

**Cause.** The new key adopted all unsent commits, and an adoption outweighed a write-off.

**Fix.** No adoption counts for a commit that is written off, if a depot revoked its key. `accept` still brings it in.

**Test.** `a_thiefs_commit_that_was_written_off_stays_out_and_stops_nothing` in `a_member_stays_within_its_limits.rs`.
