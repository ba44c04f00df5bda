# F44. Another replica saved an edit again that had been imported and changed back

**Found by** work on stamps.

**How it showed.** One van imported a file, and somebody corrected the cell back. A van that never held those commits saved the edit again from
the same file. So did a depot, if the import and the correction were folded into one commit.

**Cause.** Receipts stay on the importing branch, and the data shows no trace.

**Fix.** The branch's next commit carries a [notice](../stamps-in-exported-rows.md#notices) in its summary, which reaches every replica in the ledger.

**Tests.** In `crates/larchdb/tests/cli/exports_of_other_replicas_undo_no_work.rs`: `nor_is_it_repeated_where_history_does_not_show_it`,
`word_of_a_large_import_stands_for_all_its_keys_but_not_on_its_own_branch`. The oracle of `larch-model --files` now requires it of every replica that has heard.

**Cost.** Up to about 440 bytes of ledger for each export that a commit tells of, and `e7d3cb9` shows them at the end of the message. Once over 64 keys of an
export have been imported, a second copy's new edits need `--keep-mine` on other replicas. An import reads the summaries of the commits since its export.

**What was weighed.** Refusing wherever a van lacks some commit would refuse nearly every import after a sync. Sealing each import at once would
take the message from the `commit` that follows it, and would tell a van nothing.
