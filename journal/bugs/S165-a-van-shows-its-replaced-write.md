# S165. A van shows its own replaced write as a side

**A limit, and no bug.** Mainline is right, and the side goes once the pending work has merged.

**Found by** the crew model, at seed 174008214. It came with the fix for [T96](T96-pending-work-hides-a-kept-side.md).

**How it shows.** A crew writes `B`, and another resolves a conflict to that `B`. The first commit is written off, and meanwhile the second crew changes `B` to `A`. The first crew's commit turns up, and it merges that unsent change. Its branch shows both values.

**Cause.** The change had not seen the van's write, and the van cannot read the resolution that had replaced it. With no write-off, whoever had seen the resolution would have seen the write too.

**No fix was built.** Going by values after a write-off would mend this, and would hide the crew's write wherever nobody had replaced it. A needless side is the lesser harm, and the key is now marked provisional.

**Why no van can know.** In a twin history the write-off is for a commit on another key, and the second crew saves `B` without having seen the first. The van then has the same values and the same unsent change, and its write does stand.
The twin showed that the view errs both ways: the van looks at its own commit only if mainline has gained some other one since, so it can also leave a true side out. Always showing the side would only trade one wrong view for the other.

**Test.** `after_a_write_off_a_van_cannot_tell_whether_its_write_was_replaced_and_marks_the_key` plays both twins. The van shows the same marked value in each, and mainline ends differently.
