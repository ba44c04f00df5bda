# S62. By field, a key's history ended on a record that mainline never held

**Found by** using `history` as an operator would.

**How it showed.** Two crews changed different fields of one record. A depot's `history` gave each crew's own record as `new`, so the newest line
had only one of the edits, while `get` had both.

**Cause.** A line gave what its commit recorded, which is what the author's branch showed. Only marked writes were worked out from the key's writers.

**Fix.** A line keeps `old`, `new` and `fields`, which say what that commit wrote. It gains `merged`, what mainline held, wherever that differs: after a merge of fields,
and when the write opened or joined a conflict. The newest merged write takes it from mainline itself, so it costs one read, and a van has it too.
For earlier writes a depot settles the writers that had arrived by then. Of writes that came in one step only the last has it, since mainline never stood between them.

**What failed.** With no limit, the history of a key that 800 crews dispute for five nights did not come within minutes in an unoptimized build. So only a key's first 128 writes are settled,
and a later one that met others is called provisional.

**Rejected.** Replacing `new` with the merged record: `fields` would then credit a crew with another's edit, and depots that took the commits in different orders
would disagree on `new`, which promise 42 forbids.

**Tests.** `history_gives_what_mainline_held.rs`.
