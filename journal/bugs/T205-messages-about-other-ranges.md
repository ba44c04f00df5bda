# T205: a limited member read messages about other ranges

**Found by** a review of the manual's recipes.

**How it showed.** `history --from` printed the message of a whole day's commit.

**Cause.** A history gave each commit's whole summary.

**Fix.** The message and counts are left out, unless the server can see that the commit wrote only within the member's ranges.

**Test.** `lineage_and_messages_tell_nothing_of_other_ranges` in `a_member_stays_within_its_limits.rs`.
