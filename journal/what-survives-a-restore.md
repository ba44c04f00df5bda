# What survives a restore

**The problem.** A lone depot that is restored must keep out a van that it revoked after the backup. It must also let honest vans sync with no further step, as the manual
has always said. With only the backup to go on, it cannot do both: it sees the same bytes whether or not the first caller was revoked. So some evidence has to outlast the restore, or
somebody has to wait.

| Evidence | Outlasts | Shows that nothing is missing? |
|---|---|---|
| A record beside the depot's directory | Any restore on the same disk | Yes, if it is the very file that the backup remembers, by inode and birth time |
| A record in each backup, to which `revoke` adds | The disk, if the backup was in reach | No: it cannot know of a `revoke` that did not reach it |
| What the vans have heard | The disk and the backup's absence | As far as anything can, once every van has called |
| The operator | Everything | Yes |

A copy in another directory keeps a record of its own, and goes on reading its original's. Once it revokes something that the original's lacks, it marks that one as out of date.
The model of thefts found the need for this, with two restores into different directories.

The depot uses all four. It makes vans wait only when the first is gone, and then until it has the third or the fourth, or another depot's word.

## What it costs

Measured with the `larch` program, one depot and 20 honest vans on one busy machine, with one run of each.

| Restore | Vans that were turned away |
|---|---|
| On the same disk, by the manual's steps | 0 of 20 |
| On a new disk, with each van running `sync` in turn | 19 of 20 in the first round, with exit code 7, and none in the second |
| On a new disk, with all vans serving | The wait ended 0.3 s after they started |

The record takes 20 bytes, and 393 more for the revocation of a van by the founder. Each revocation costs one more sync, and one for each backup in reach.

**One van that never calls keeps all the others waiting.** In a fleet of hundreds that is likely, so a lone depot on a new disk in practice needs `larch members --confirm`. The same goes for one that was only
moved to another disk, and for every restore of one that cannot write beside its directory. New members wait too. No work is lost meanwhile. A van of an earlier build sees only a closed link, and counts as
heard only if it has the same facts as the depot. A backup that an earlier build made knows of no record, so it reads one if it is there, and makes nobody wait.

## What was rejected

| Remedy | Why not |
|---|---|
| Make vans wait after every restore | It stops every program that follows the manual, even where the depot can know all |
| Admit only a van that shows something from the lost time | The thief can too, if he synced between the backup and his revocation |
| Admit vans once two have called, or after some hours | A guess: none of them need have heard |
| One record for a depot and all its copies | A backup that is tried out on the same machine would revoke members, or retire the key, of the depot in service |

## What is left

| Case | Why nothing tells |
|---|---|
| The disk is lost, the backup was out of reach, and no van that the backup lists had heard | The revocation is gone, like any write that only that disk had |
| The same, but the stolen member is a depot, and calls first | Doubting every depot would stop each restore in a fleet that has a sound one |
| The whole disk goes back to an image or a snapshot | The record goes back with it, and is the same file |

In each the operator has to repeat the `revoke`, as before.
