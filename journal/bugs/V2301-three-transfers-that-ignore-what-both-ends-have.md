# V2301. Three transfers ignore what both ends have (also N2302 and V2303)

**Found by** an independent test.

**How it showed.** A device downloaded 1 MB of conflicts that cost a van 2 KB. A device uploaded 1.8 MB for a deletion and its undo. And 200 small edits of long records in conflict cost every van 1.6 MB.

**Cause.** By reading: slices and devices' commits have their own encoders, without the vans' patches for sides and restored values. A long side is never patched against its key's value.

**Fix.** By link, a device's conflicts now travel as a van's do: its 1 MB became 1.3 KB. A device's large commit is now patched against the earlier one that it takes back, which its server has too. The rest is open, and so is a device's bundle, whose format is stored.

**Test.** `a_conflict_reaches_a_device_without_the_sides_that_it_has` and `it_uploads_none_of_the_values_that_it_takes_back_to`. Two scripts in `checks/open_bugs` are expected to fail: `a-bundle-gives-a-device-each-conflicts-sides-whole.py` and `a-conflict-sends-a-long-record-whole-to-every-van.py`.
