# L2222: A losing check-in took its other edits along

**Found by** random stories of survey crews, seeds 689 and 906.

**How it showed.** A crew sold or deleted a lot in a working copy, and then joined or split there. When that change lost to a rival, the sale or the deletion went too.

**Cause.** A file has only each row's last state, so the edit was no write of its own. A commit on the file's own version would have had the same fault.

**Fix.** The change records which children differ from a parent in a field, and which parents only lost their numbers. If it loses, each of those is a conflict.

**Test.** `a_piece_that_was_sold_in_the_file_is_a_conflict_once_its_split_loses` and `a_lot_that_was_deleted_for_its_number_comes_back_only_as_a_side`, in `crates/larchdb/tests/land/a_files_split_drops_no_edit.rs`.

**Cost.** If the pieces get a new `area`, each piece of a losing split needs an answer. Nothing tells such a field from a sale.
