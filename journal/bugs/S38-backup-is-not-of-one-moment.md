# S38. A backup that waited for a branch was not of one moment

**Found by** an audit.

**How it showed.** A backup waited for a transaction on one branch, while the crew merged and saved on another. The backup had the transaction's later save and lacked the crew's earlier one.
It also held the merge, which the crew could still undo.

**Cause.** Merges were made final once, branches were sealed one after another, and the copy dropped each branch's saves since its own sealing.

**Fix.** `replica/backup.rs` seals until it finds one session with no saves and no unsent merge, and copies that. Nothing is dropped. A branch that takes saves again meanwhile is held until
that session is found. It lets go of those after a second of waiting for another, so a long transaction blocks no other branch and cannot deadlock.

**Tests.** In `backups_are_whole_while_serving.rs`: `a_backup_that_waits_for_a_transaction_has_all_that_was_done_meanwhile` and `a_backup_of_two_busy_branches_is_of_one_moment`.

**Cost.** A busy branch gets a second commit, and its writers wait while other branches are sealed.

**Not taken.** Keeping the later saves in the copy is one moment too, but a restore would make conflicts of them.
