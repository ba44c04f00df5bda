# R2368. A revert left a save that an undo had uncovered

**Found by** a second reading of the fixes, with a script on real processes. 0.4.0 has it too.

**How it showed.** A crew saved a key twice, committed, and undid the second save. A revert of that commit left the first save's value.

**Cause.** The undo writes the earlier value again, in a later commit, and a later write stays.

**What was considered.**

| Option | Result |
|---|---|
| `undo` withdraws just that save, as `revert --saves` does | Not built. It is right in any order, but every such undo would become final, and would meet disk images and write-offs by rules that no search has tried together |
| `revert` takes any later write that returns to one of the commit's saves | Not built. A crew that types the value again means it |
| **The undo's save says which commit it undoes, and `revert` names that write too** | Chosen. Merging is unchanged |

**The limit.** An undo that arrives after a depot's revert stays, like any write that the revert had not seen. So does one that a depot or an earlier release made, since those list no such save.

**Test.** `a_revert_takes_the_saves_that_an_undo_uncovered_but_no_value_that_was_typed_again` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`. The crew model and the judge of taking back now require the same.
