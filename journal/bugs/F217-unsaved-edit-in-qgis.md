# F217: An unsaved edit in QGIS replaced another crew's work

**Found by.** The review of working copies.

**How it showed.** A check-in brought a new outline, and QGIS then saved its older one over it.

**Cause.** QGIS writes edited cells by row number, so they land under the new label.

**Fix.** The file notes the cells that other work changes while a program has it open. Until that program has gone, an edit of them is a conflict. See [the decision](../proof-in-working-copies.md).

**Test.** `an_edit_that_may_have_been_unsaved_replaces_no_work_that_arrived_meanwhile`, in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.

**Cost.** Such an edit conflicts even if it was made after reloading. A check-in that brings other work reads `/proc`.
