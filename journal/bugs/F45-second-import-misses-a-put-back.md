# F45. A van that has not heard of an import saves its edit again, after it was put back

**Found by** work on F44's fix.

**How it shows.** One van imports an edit and puts the old value back. A second van imports the same file before word of that reaches it.
Mainline ends with the edit, and no conflict.

**Cause.** To the second van this is the file's first import. A put-back withdraws only its own crew's write, so that it conflicts with nobody. And an import
and its correction between two commits leave no write at all. A correction by any other replica is an ordinary write, and does make a conflict.

**Fix.** Correcting an imported cell is always an ordinary write, so the second import conflicts with it. A save that changes such a cell before it is in a commit
seals first, and no put-back reaches over an imported write. Receipts say exactly which cells those are, and those of deleted branches are kept for this.
It needs no rule of merging.

**Tests.** `crates/larchdb/tests/cli/a_correction_outlasts_a_second_import.rs`.

**Cost.** Such a correction conflicts with any crew's write that it had not seen, where a typed mistake's would not. `undo` still leaves no write.
A file with no stamps leaves no receipts, so its rows count as typed.

**What failed.** Only a depot sees both imports, so 338595e6 added a rule of merging: a put-back of an imported edit was a side against a write from the same export. It told which
writes were imported by their commits' notices, and a save that cancelled an unsealed import sealed that first. The script passed, and so did 2,500 histories of the crew model
that were full of imports. But notices are not exact, as an audit showed:

- One of over 64 keys covers every key. A typed mistake that was put back after a large import then conflicted with another crew.
- A cherry-pick carries no notice, and a long message pushes it into the next commit. The bug remained there.

A rule cannot be changed once it is released, and this one also made older depots hold commits back. So it was undone, and its number was never released.

The first form of the present fix had two faults, both found by reading. It compared receipts with the stand-ins that merging uses for values of over 64 KiB, so the bug
remained for those. And a damaged receipt would have failed every save of its branch. A receipt that cannot be read now counts as an import.

**What was weighed.** A mark of its own for such put-backs would spare some conflicts, but needs a rule of merging. Sealing each import at once
would take the message from the `commit` that follows it.
