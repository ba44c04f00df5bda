# F252: A check-in held every edited feature in memory

**Found by.** The review of guards.

**How it showed.** Editing one field of 30,000 parcels with 400 vertices each took over 1.5 GiB.

**Cause.** Finding, planning and refreshing each kept every record, before and after its edit.

**Fix.** Past 8 MiB, records go to a file with no name beside the working copy, and are read back one at a time. That check-in now takes 431 MiB.

**Test.** `test_a_checkin_does_not_hold_its_features_in_memory`, in `checks/tests/test_working_copies.py`.

**Cost.** While it runs, a large check-in needs room for about twice its edited records in the working copy's folder.
