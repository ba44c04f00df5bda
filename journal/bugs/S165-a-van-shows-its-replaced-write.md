# S165. A van shows its own replaced write as a side

**Open.** Mainline is right, and the side goes once the pending work has merged.

**Found by** the crew model, at seed 174008214. It came with the fix for [T96](T96-pending-work-hides-a-kept-side.md).

**How it shows.** A crew writes `B`, and another resolves a conflict to that `B`. The first commit is written off, and meanwhile the second crew changes `B` to `A`. The first crew's commit turns up, and it merges that unsent change. Its branch shows both values.

**Cause.** The change had not seen the van's write, and the van cannot read the resolution that had replaced it. With no write-off, whoever had seen the resolution would have seen the write too.

**No fix was built.** Going by values after a write-off would mend this, and would hide the crew's write wherever nobody had replaced it. A needless side is the lesser harm, and the key is now marked provisional.

**Test.** The last in `testing/model/tests/a_branch_shows_a_kept_side.rs` is expected to fail.
