# S10. A revert after a write-off gave a record that nobody wrote

**Found by** an earlier review.

**How it showed.** A record was deleted and made anew, and a van edited it. Both commits were written off, and the van reverted the creation. The edit was laid over the deleted record.

**Cause.** The replay left out the lost commits, and took the edit's other fields from whatever remained.

**Fix.** As for S9: the edit speaks for the fields that it carried, so the two records are sides. It is part of [rule 1](../rule-1.md).

**Test.** In `no_merge_makes_a_record_that_nobody_meant.rs`: `a_revert_after_a_write_off_does_not_mix_a_deleted_record_with_its_successor`.

**Cost.** As for S9.
