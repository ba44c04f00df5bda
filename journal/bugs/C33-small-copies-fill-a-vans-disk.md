# C33. "Small" copies fill a van's disk

**Found by** an audit of the fixes. The fix of C30 caused it.

**How it showed.** A van with a fifth of its store free lacks its copies of 20 commits, each one edit of 1 MB. It asks for all by bundle, the reply does not fit, and
`bundle apply` exits with 9 in every round. The van gets no mainline that way. Nothing is lost.

**Cause.** `copies_with_room` judges a commit by its count of edits, which is all that a ledger gives. It bounds neither bytes nor their sum.

**Why C30's fix stays.** Without it such a van takes no second copy at all, and a restore of a lone depot then loses work.

**Fix.** The van bounds what it writes as it reads the bundle. Copies may take what leaves the disk its usual room, or else the sixty-fourth of the store that it would keep anyway.
A copy that would pass that is left, stays awaited, and mainline is kept. The van then collects, to free what it had written of such a copy.

**Why not a budget in the request.** The depot can only guess what a copy will take on the van, where it is compressed and shares values with mainline. A bundle
for any van has no request, and the room may change while a bundle travels.

**Test.** `a_reply_brings_mainline_and_the_copies_that_fit_however_large_the_others_are`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.
The script that showed the bug ended with 9 before the fix, and passed after it.

**Cost.** Each reply carries the copies that do not fit again, and applying it then takes a collection.
