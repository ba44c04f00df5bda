# One budget for room

**The problem.** In 0.2, thirteen files looked at the free space, and each had a rule of its own. Second copies gave way only after a
shortage had lasted an hour. That rule mended [C32](bugs/C32-a-briefly-full-disk-costs-second-copies.md), bred C34, C35, C37 and C41, and
still left a crew unable to save for an hour or for days ([C43](bugs/C43-second-copies-stop-a-vans-saves.md)). The hour tried to answer
"is this shortage real?" by watching the disk. The useful question is whether a job is stopped by it, and the job knows that.

**The rule.** A job says what it needs. One pure function, `give_way`, names what goes for it. A second copy goes only if the job then fits.

| Option | Verdict |
|---|---|
| A shorter hour | It keeps every clock bug, and saves still fail meanwhile. Not built |
| A quota alone, with only an operator dropping copies | A van's own commits become copies without being taken, and mainline grows into their room. Saves still fail. Not built |
| Drop copies whenever a collection finds the disk short | That is C32: another program's passing file costs every copy |
| **A quota for taking, and giving way to jobs** | Chosen. It needs no clock |

**Reservations** must be seen by `serve` and by commands beside it, work on a full disk, and end when a process is killed. A record
in the store does only the first. So a process locks one byte of a directory, at an offset that spells its total. Totals are in units of
256 KiB, so a small save makes no system call for this.

**A reservation refuses nothing.** Compression and shared nodes make any estimate wrong, and a save that would have fitted must not be
refused. A save that fills the disk is tried again for as long as more can give way.

**The last 4 MiB of copies stay.** They are many days of a crew's work, and about what the store needs for a new log. Dropping them
because another program has filled the disk would risk much and gain nothing.

**Barred commits are last copies.** 0.2 dropped them for room, after second copies. No depot has merged them, so they now stay.

**Running totals.** Each collection used to read every commit. A commit is now listed as unfiled until it is seen in mainline, and is
then only part of a tally. A depot looks only at the unfiled ones. The time that this saves was not measured.

**The model** (`replica/room/policy/model.rs`) runs 2,000 histories of 200 events on disks from 24 MiB to 1 TB. It checks that no last copy
goes, that copies stop no job, that none goes in vain, and that new copies stay within the quota.

**Tests that changed.** Four tests asserted when the hour ended. Their replacements assert that no length of shortage and no clock costs
a copy, and that a save does. The simulator's even seeds excuse no dropped copy, as before. They relied on the hour for that, and now on the 4 MiB.
