# N18: one van could fill a depot's disk, and nothing got the room back

**Found by** an earlier review.

**How it showed.** A van sent junk until the depot was full. After the van was revoked and its commits reverted, another crew's day still could not merge.

**Cause.** A depot took any commit that fitted, and keeps every change for good.

**Fix.** A replica counts each author's commits over a day, at four times their bytes, and refuses one that would bring that over the author's share. A delta's size is known
before it is fetched. Trees are counted as they come. The van keeps the commit, and is told how much room is needed.

**Test.** `one_van_cannot_fill_a_depot` in `tests/transfers_fit_the_disk.rs`.

**Cost.** A depot with little room refuses some commits that would just have fitted. A first import from a van needs three to four times its size free, and a day of many commits sixteen times.

**Limits.** What has been merged still stays. The count is in memory, so each day or restart lets a van take a share of what is left. Bundles are not counted, as an
operator applies them.

**Why not each commit alone.** A van that sends ever smaller commits passes any such limit until the disk is full.

**It came back with the fix of N26,** which lets an author who is over its share take a sixteenth of the free room more. The script's junk then left 77 MiB of 200, and an
honest day of 20 MiB needs just over 80. A 64th left 80 MiB, and a 256th failed N26's test.

The sixteenth was not the cause. The share itself was half of the room, and reverting the junk stores it a fifth time, so under half was left with any constant.
The share was that large only so that one import could use the whole room. Now the day's largest commit is judged apart: it must fit, and the rest of the day must
leave three times what it takes. That also replaces N26's rule that nobody is barred while half of the room is left, which did not count commits that were arriving side by side.

`junk_of_ever_smaller_sizes_leaves_room_for_a_large_day_once_it_is_reverted` shows it. Its first version failed without this fix, but also met [N41](N41-a-sync-fails-when-its-delta-is-dropped.md) at random.
The depot now stops serving before the reverts, and the honest day is 8 MiB where it was 10 in that run. This version was not run on the old rule.
`a_large_import_leaves_its_author_a_share_for_other_work` passed before too, and guards N26.
One commit that just fits can still take nearly all of a depot's room, since it cannot be told from a first import.
