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
| Joins | Each read says which fields a farm has, and a field's key says which strips it covers | Each strip is covered once, unless the farm is in conflict. A field stands until it is replaced, or a crew resolves or undoes a change of that farm |
| Searches | A search and a scan of one stamp must agree | |
| Backups | An updated backup is a read of its replica, and may be restored | |

Limits:

- Bits flip only in values and attachments that never change, since a peer can mend those. `rot` covers the rest, with no other faults.
- A crew deletes nothing else between its wipe and the decision, so the record can say exactly what was rejected.
- A check-in may always join a conflict, so a needless side there passes. Splits and joins are made by `supersede` or in a fresh working copy, and some are undone, but none is reverted.
- Only one depot loses its disk in a round, so devices seldom need a footing. `turmoil-of-depots-and-devices` restores all three, but has no other feature.

## False alarms

Four of 22 runs on one build failed, for three causes. Larch did what its reference says each time.

| What was seen | Why it is right | The check now |
|---|---|---|
| A purge by key was refused | The bytes had come before their commit, and the refusal named them | Purges that reference, which must work |
| A device's write left a side that it had seen | The only depot with its mainline was restored, so the commit had a footing | Reads the footings from the log, and allows a side on the keys of just those commits, for that round's writes |
| A van's branch showed a side that it had replaced | It had merged another crew's revert of the other side, so the key was a guess | Records the provisional marks. The side needs both a mark and a withdrawal since the last checkpoint |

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
| By field, a join let any old value of the record return for ever | Not one that the joined write knew to be replaced, nor one that was replaced after the join had merged |
| A van's branch could hide a kept side, unreported | It is reported. The key must be marked, unless the pending write was shown no conflict |
| Keeping another crew's side could be a put-back | Only while the crew's own side may be pending |
| A field that was settled after a write-off could come back | It may not |
| Any request could fail for want of a peer | No read, save or commit may |
| One replica's damage excused damage in every server's log | Not where the server blames its own disk |
| Any save from before any copy could be a side again | Not from a backup, nor if it was in a commit by then |
| A depot's restore excused any `wait --current` that spanned it | The van must have all that had merged before the copy |
| `head_moved` and `conflict` were always fair | Not the first for a write with no guard, nor the second for a resolution |
| In `checks.forks`, a conflict could have any side | A side must stand, or be owed to a copied, forked or undone commit |

These remain: an answer may be lost with no recorded cause, and after any restore a `sync` may exit with 11. A depot's cursor may expire, since the record cannot tell one that names a save in the middle of a commit.
And the oracle of `checks.forks` never requires a put-back.
