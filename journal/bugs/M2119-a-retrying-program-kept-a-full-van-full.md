# M2119. A program that retried its saves kept a full van full

**Found by** an independent test. The test of the earlier fix had hidden it, by letting the crew wait.

**How it showed.** A served van was full of its own replaced values. Its depot came in reach while four threads kept retrying a save. The reserve fell from 5,968 KiB to 132, and no collection could run again.

**Cause.** While any job had borrowed the reserve, every thread of the process could write into that room.

**Fix.** A small job borrows for its own thread. Any other thread may write only if the disk has room beside what was borrowed. The same goes for another process, which sees the loan as a lock on the reserve's file.
A borrowing that frees room also no longer uses up one of the van's rationed tries.

**Still open.** The reserve survived in each of seven runs, and the van could always save again. But in three of them it was still full 20 s after the program had stopped, which the finder's script counts as the bug. That wait is not traced.

**Test.** `room_that_one_thread_has_borrowed_is_of_no_use_to_another` and its like for a process, in the store, and `although_a_program_on_a_served_van_keeps_retrying_its_saves`.
