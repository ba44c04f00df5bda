# N26: a depot with most of its disk free refused a one-byte save for a day

Found by an audit. The fix of N18 caused it.

**Cause.** An author's day was compared with the room that is free now, from which its merged commits had gone already. So they counted twice.

**Fix.** The count bars nobody while over half of the most room that the depot had that day is left. [N18's second fix](N18-one-van-fills-a-depot.md) replaced that: the day's largest commit is now left out of the count.

**What failed.** Crediting the room that had gone. The junk of N18 then filled the disk again, since four times a commit's bytes is near what it really takes. Barring nobody until a quarter is left did not leave room for another crew's day.

**The rest.** A commit that itself left under half still shut its author out. Now an author who is over its share may use a sixteenth of the free room more.
That is counted as one sum, so ever smaller commits cannot fill the disk. It costs other crews that sixteenth.

**Tests.** `a_large_commit_that_fitted_does_not_shut_its_author_out` and `a_commit_that_left_little_room_does_not_shut_its_author_out`, in `crates/larchdb/tests/room/transfers_fit_the_disk.rs`.
