# N14: conflicts broke the bound on memory

Found by an earlier review. **Part of it is still open.**

**How it showed.** With 8 sides of 48 MiB, `get` took 2,082 MiB. A conflict that 1,000 imports had joined was 170 KB, and merging one more
row took a depot 353 MiB.

**Causes and fixes.**

- `get` loaded every side, and copied them all into its note, twice. `conflicts` loaded them all, and so did `scan`, `prove` and `export`,
  just to learn that there was a conflict. They now use `StoredConflict`, which reads one side at a time, and a note cuts a long value short.
- Each join records the whole conflict as its old and new state, and a merge held all of those. `Act::slimmed` drops the sides that a
  join merely kept, which no rule looks at. The reader no longer remembers the conflicts that joins found.
- Packing a commit encoded each update to see whether it was tiny, which doubled it.

**What is open.** A commit or a merge that changes a conflict still holds its sides once, and so do `diff`, `show`, `resolve`, HTTP's
JSON answers and Python's `Conflict`. `checks/open_bugs/settling-a-wide-conflict-holds-every-side.sh` shows it. Short stand-ins for sides, as
`KeyReader` has, do not carry over: a stored conflict is sorted by its real values, so writing one would need a sort on disk. That was
thought through, and not tried.

**The time to merge a join** was the square of the joins, since every recorded conflict was decoded at every merge: 1,805 sides at 40 joins and
162,005 at 400. A depot now stores each wide join's slim form when it first reads it (`history/slim_joins.rs`). That is a function of the commit
alone, so no result changes. Starting from mainline's state when all the new writes are joins would need no table, but the window's end decides
the conflict's base, and I could not show that depots with different steps would still agree. A depot that is cloned or upgraded pays the square once.

**Cost.** `get` and `resolve` show only the first 1,024 bytes of a side in their messages. `conflicts` gives them whole, as before.
A depot keeps about six sides' worth of bytes for each join to a conflict of 16 sides or more.

**Tests.** `crates/larchdb/tests/room/conflicts_fit_in_memory.rs`, and `crates/larchdb/src/tests/joins_cost_no_square.rs`.

**The first script** joins its conflict from a table with no stamps, which stamps at first refused. One more side replaces nothing, so such a row
is now saved: `a_row_with_no_stamp_joins_a_conflict_but_does_not_settle_it`, in `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`.
