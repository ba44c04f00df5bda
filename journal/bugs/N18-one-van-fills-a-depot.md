# N18: one van could fill a depot's disk, and nothing got the room back

**Found by** the review before this round.

**How it showed.** A van sent junk until the depot was full. After the van was revoked and its commits reverted, another crew's day still could not merge.

**Cause.** A depot took any commit that fitted, and keeps every change for good.

**Fix.** A replica counts each author's commits over a day, at four times their bytes, and refuses one that would bring that over its free room. A delta's size is known
before it is fetched. Trees are counted as they come. The van keeps the commit, and is told how much room is needed.

**Test.** `one_van_cannot_fill_a_depot` in `tests/transfers_fit_the_disk.rs`.

**Cost.** A depot with little room refuses some commits that would just have fitted. A first import from a van needs two to three times its size free.

**Limits.** What has been merged still stays. The count is in memory, so each day or restart lets a van take a share of what is left. Bundles are not counted, as an
operator applies them.

**Why not each commit alone.** A van that sends ever smaller commits passes any such limit until the disk is full.

**Open again, narrowly.** The last fix of N26 lets an author who is over its share take a sixteenth of the free room more. In this bug's script the junk then leaves 77 MiB
of 200, and an honest day of 20 MiB needs just over 80. A 64th left 80 MiB, which was still too little, and a 256th failed N26's test. So no share suits both, and the rule must change.
The van keeps its work. `checks/open_bugs/junk-leaves-no-room-for-a-day.sh` is expected to fail.
