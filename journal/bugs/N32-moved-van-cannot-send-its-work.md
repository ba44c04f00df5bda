# N32: a van that was moved or copied could not send saves larger than its free room

Found by an audit. It is another case of N4.

**How it showed.** A van with 60 MB of unsent saves was moved to a disk of 100 MB. `sync` delivered nothing, and a one-byte `put` failed.

**Cause.** A copy seals its saves as joins as soon as its branch is opened, before anything has asked whether a copy of them fits.

**Fix.** It looks at the room first. If that is short, the commit keeps whole versions, and the branch goes on showing the saves as plain values.

**What failed.** Whole versions alone. Each join is a conflict on the branch, and a conflict holds copies of its sides, so the saves were still written again.

**Test.** `a_van_that_was_moved_to_a_small_disk_sends_its_saves`, in `crates/larchdb/tests/room/transfers_fit_the_disk.rs`.

**Cost.** That van sees the conflicts only once it follows mainline. A write meanwhile replaces only the side that it showed, so the conflict stays open.
Nothing is collected first, so garbage can make a van choose whole versions that it could have done without.

**Limit.** The commit's marks list its keys, and those must fit in the free room and the reserve.
