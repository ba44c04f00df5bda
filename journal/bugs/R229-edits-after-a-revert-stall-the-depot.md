# R229. Edits after a revert stall the depot

**Found by** the review of a record against the promises.

**Open.** A test that is expected to fail shows it.
