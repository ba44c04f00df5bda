# L2221: A check-in onto a disputed number lost a lot

**Found by** random stories of survey crews, seed 20479.

**How it showed.** A check-in gave a piece a number that was already in conflict. Once the office had chosen, one lot was under no key.

**Cause.** The file's change followed one side of that key's lineage, though its crew had seen the key free. So it rested on another crew's split, and fell with that.

**Fix.** A child follows the key's lineage as it was when the key was last free, whether or not that is in conflict.

**Test.** `a_piece_does_not_rest_on_a_change_that_disputes_its_number`, in `crates/larchdb/tests/land/a_files_split_drops_no_edit.rs`.
