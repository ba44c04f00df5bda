# D60: an index was not shown the edits of a large step

Found by reading, ten minutes after two changes met on the main branch. It was never released.

**How it showed.** A van that took a step of more than a few thousand edits did not tell its indexes of them, so a search could have missed those records.

**Cause.** A block had two ways to give its edits: all at once, and as they were decoded. One change added the second while another added an observer to the first. They merged cleanly.

**Fix.** The first way now calls the second, so there is one place that decodes and shows.

**Test.** `crates/delta/tests/an_observer_sees_every_edit.rs`.
