# What survives a restore

**The problem.** A lone depot that is restored must keep out a van that it revoked after the backup. It must also let honest vans sync with no further step, as the manual
has always said. With only the backup to go on, it cannot do both: it sees the same bytes whether or not the first caller was revoked. So some evidence has to outlast the restore, or
somebody has to wait.

| Evidence | Outlasts | Shows that nothing is missing? |
|---|---|---|
| A record beside the depot's directory | Any restore on the same disk | Yes, if it is the very file that the backup remembers, by inode and birth time |
| What the peers have heard | The disk and the backup's absence | No: the only one that heard may be off line, or unknown to the backup |
| The operator | Everything | Yes |

A copy in another directory keeps a record of its own, and goes on reading its original's. Once it revokes something that the original's lacks, it marks that one as out of date.
The model of thefts found the need for this, with two restores into different directories.

The depot takes facts from all three. It makes peers wait only when the first is gone, and then until it has the last.

## What it costs

On the same disk, by the manual's steps, none of 20 vans was turned away, in one run.

**On a new disk nobody is served until `larch members --confirm`,** even beside a sound depot. The same goes for a depot that was only moved to another disk, and for every restore or lossy `salvage` of one that
cannot write beside its directory. An operator is at the machine in each of those cases. Without one, a depot on a file system that renumbers its inodes, as FAT does, waits after each mount. No work is lost meanwhile.
A peer of an earlier build sees only a closed link. A backup that e7d3cb9 made knows of no record, so it [waits on any disk](bugs/T41-a-backup-from-before-the-upgrade-lets-a-thief-in.md).
So does a depot that finds [another copy's ruling](bugs/T43-a-trials-ruling-counts-at-the-real-depot.md) in its record.

The record takes 20 bytes, and 393 more for the revocation of a van by the founder. Each revocation costs one more sync.

## What was rejected

| Remedy | Why not |
|---|---|
| Make vans wait after every restore | It stops every program that follows the manual, even where the depot can know all |
| Admit only a van that shows something from the lost time | The thief can too, if he synced between the backup and his revocation |
| Admit vans once two have called, or after some hours | A guess: none of them need have heard |
| End the wait once every listed van has called | Built, and taken out. It missed vans that joined after the backup, and one dead van made it endless, as it would be in any fleet of hundreds |
| End it on another depot's word | Built, and taken out. That depot may be the stolen one, or [not have heard](bugs/T34-unaware-depot-ends-the-hold.md) |
| A record in each backup, to which `revoke` adds | Built, and taken out. It cannot show that it lacks nothing, and [a trial wrote to it](bugs/T39-a-trial-revokes-members-in-the-real-backups.md) |
| One record for a depot and all its copies | A backup that is tried out on the same machine would revoke members, or retire the key, of the depot in service |

## What is left

A depot's whole disk goes back to an image, and the thief calls before any peer that has heard. No fix is possible without a witness outside that disk.

Take two histories. In one, the depot is switched off, switched on a week later, and called by an honest van. In the other, its disk is imaged while it is off. It runs on, revokes that van, and a week later starts from the image.
The van calls, having synced with nobody since. Disk, inodes, clock and every byte from the caller are the same, so the depot does the same in both. To refuse the thief it must refuse every van after every restart, until an operator or
all its peers have spoken. Then a power cut would stop a night, and a restart may cost only time.

A counter in a TPM, or a second machine that must answer at each start, would be such a witness. The first is not on every depot, and the second ends the promise that a depot works while it is cut off.
So the operator has to repeat the `revoke`, or restore a backup in place of an image.
