# V221. A linked device's correction conflicted with the value that it showed

**Found by** the review of devices, on the real programs.

**How it showed.** Two crews wrote the same value. The device's later edit replaced only the first.

**Cause.** A depot told a device of a step only if a value had changed.

**Fix.** Any merged write in its ranges is news. The depot finds each commit's first and last key once for all devices, and reads a commit only for those whose ranges meet that span.

**Test.** `its_correction_replaces_a_second_write_of_the_value_that_it_showed`, in `testing/simulator/src/devices/lessons.rs`.
