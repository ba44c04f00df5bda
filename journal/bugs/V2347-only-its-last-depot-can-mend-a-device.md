# V2347. Only its last depot can mend a device

**Found by** an independent test.

**How it showed.** A device lost one sector of merged data. At a depot that had never had its mainline, repair and every `sync` exited with 8.

**Cause.** By reading: repair asks for the slice's own nodes, and never falls back on taking the ranges afresh.

**Fix.** None yet.

**Test.** `checks/open_bugs/only-its-last-depot-can-mend-a-device.py`, which is expected to fail.
