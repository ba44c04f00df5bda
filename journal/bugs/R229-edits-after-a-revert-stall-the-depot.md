# R229. Edits after a revert stall the depot

**Found by** the review of a record against the promises.

**Cause.** A depot settled the record again for each edit that was made on a guess. It spared only one crew's run of such edits at a time.

**Fix.** An edit that was shown the true record leaves what it wrote, so the next one is checked against that. No result changes, so there is no new rule. Asking which edits each had seen still grows as a square.

**Test.** `two_crews_edit_one_record_after_each_has_reverted_a_slip_in_it`
