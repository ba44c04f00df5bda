# T33. After a rehearsed restore, the real depot's next `rekey` shuts it out

**Open.** Found by a tester of the fixes.

**Breaks** P117 and P114. **266af0b's fix of the rehearsal in T31 is incomplete.** e7d3cb9 is right. f7a1187 fails earlier, at the rehearsal.

A backup is tried at the depot's path with `rekey` (`recover` is not needed), and is never served. The real depot is put back, and vans sync. At any later time it runs `larch rekey`,
which succeeds. At its next start both of its keys are revoked, and no van can sync. With `BEFORE=1` the real `rekey` comes between the backup and the rehearsal, and the depot is out at once.
`recover` lets the depot back in, but a van that joined after the backup stays out. No data is lost.

**Cause.** `read_records` leaves out the rehearsal's retirement only while it names the depot's *present* key, and the fact stays in the record for good. Under the next key it is learnt,
and it keeps neither that key nor the later vans. The filter needs all of the depot's own earlier keys.

The script fails every time, and passes with `CONTROL=1`.

**Test.** `checks/open_bugs/drill-then-rekey.sh` is expected to fail. 
