# N3: an undone creation overflowed a depot's stack

Found by an earlier review.

**How it showed.** With merging by field, a van created a record, undid that, created it again and committed 3,000 edits of it.
The depot died of a stack overflow on merging them, and again at every restart.

**Cause.** A withdrawn creation stays while an edit that rests on it stands. Whether an edit rests on it depends on whether it stayed
*to that edit's knowledge*, which depends on the edits before. `Judge` asked that by recursion, from the newest edit down, one frame for each.

**Fix.** `Judge::review_through` notes those answers from the oldest write up, so each finds what it needs already there. The search for
an edit that was built on a claim takes its candidates in doubling numbers: more builders only replace more, and the first usually settles it.
No result changes, so there is no new rule of merging.

**What was not done.** Stopping the window of acts sooner would be cheaper still, but changes what existing commits merge to.

**Test.** `thousands_of_edits_after_a_withdrawn_creation_merge`, in `crates/larchdb/tests/merging/fields_merge_one_by_one.rs`.
