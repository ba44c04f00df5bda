# Every feature under the random faults

The first four turmoils never met devices, review, attachments, working copies, splits, searches or updated backups.
`turmoil-of-features` and `turmoil-of-features-on-bad-disks` do, on default settings. The first four keep their workloads.

Wherever it can, a feature is recorded as the writes and reads that the rules already judge.

| Feature | In the record | Its own rules |
|---|---|---|
| Devices | Their crews write as vans' do. A range of one mainline must read alike on every member | |
| Review | A rejection withdraws the wipe, and the good edit in its commit must merge | No mainline has a wipe's commit before a decision |
| Attachments | A write, whose token is the file's size | Reads give the attached bytes. A depot has them until a purge, and not after |
| Working copies | A write that lasts from the edit to the first check-in that answers | |
| Splits | Each read says which pieces a lot has | A lot is covered once or is in conflict. A split stands until a crew chooses against it |
| Searches | A search and a scan of one stamp must agree | |
| Backups | An updated backup is a read of its replica, and may be restored | |

Limits:

- Bits flip only in values and attachments that never change, since a peer can mend those. `rot` covers the rest, with no other faults.
- A crew deletes nothing else between its wipe and the decision, so the record can say exactly what was rejected.
- A check-in may always join a conflict, so a needless side there passes. No lot is joined, or split twice, or split in a working copy.
- Only one depot loses its disk in a round, so devices seldom need a footing.

## Narrower allowances

Six doctored records that each broke a promise passed the rules. `checks/tests/test_narrow_allowances.py` has them, and the rules now refuse them.

| Before | Now |
|---|---|
| An absence could be a side at any time | It needs a deletion, withdrawal or copy that the replacing write may not have had. A conflict on a van's branch is exempt, since that goes by values |
| Deleting the crew's own value need never show | Only if it may have put back a creation that was still pending |
| No write from before a raw copy need replace anything | Only if it may have been unsealed: no checkpoint or other replica had shown it |
| A kept, picked, copied or uncovered value could return for ever | Only until a write that had that event replaced the value. A write has a restore only after the next checkpoint |
| An unguarded write could drop any earlier write | Only its own crew's |
| A write could be lost with its disk unless a wait or checkpoint followed | Nor if a depot that kept its disk had shown it |
| After any write-off, any conflict could have replaced sides | Only until the next checkpoint |

By field, a join still lets any old value of that record return.
