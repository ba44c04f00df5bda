# Why each exception to a promise stands

A review of 0.3.0 listed promises that had become weaker, and pages that disagreed. Each was read again against the code's present docs.
*Tried* means that it was also run once on the program. Numbers are those of [the promises](../checks/README.md).

## Back at full strength

| | Promise | Why it can be |
|---|---|---|
| 26 | 300 vans at one depot, and not "hundreds" | It is the aim. The usual checks still have only 200 |
| 55 | A local branch stays on its van, with its attachments | Tried: the depot gets no bytes |
| 72 | A disk image loses no value | No open bug loses one. An image that still runs 0.2 can bring one back, which is a known issue |
| 230 | An attachment lasts through any fault that leaves a copy | Tried: a revoked van's carried file arrives after `accept`. The limit of 512 files is gone |
| 245 | A copy of a working copy can be checked in on a device too | Tried with an export: the device refuses to undo a correction. What a device may not have heard is a known issue |
| 247 | A round of bundles does the work of a device's sync | Its exception was a link to the known issues, so it grew with each bug |

## Exceptions that stand

| | Exception | Why |
|---|---|---|
| 20, 22 | Held work is not in mainline | That is what review is for, and `sync` says so |
| 22 | Work that rests on a missing commit waits | Merging it would mean guessing what it replaced. The check allowed this already, and the row now says it |
| 31 | A van's mainline may lag by half an hour in a busy fleet | It [spares the van's disk](freshness-by-day.md). No answer is wrong, and `sync` and `wait --current` do not lag |
| 40 | Second copies give way to a save | The save would be the only copy of new work. They go only if it cannot fit otherwise, and last copies never do |
| 44, 139 | A reader that stalls keeps a version for a day | Cutting it sooner made slow readers lose rows. It takes the token, and costs only room |
| 54 | A key's sides must fit in memory | A known issue. No fix was tried here |
| 62 | Correcting an imported edit is an ordinary write | As a put-back it let a copy of the file undo the correction. The price is at most a needless conflict |
| 100 | `--bbox` does not name what it leaves out | It is a filter that the user asked for. Tried: a record with no geometry is left out unnamed, and the reference now says so |
| 122 | A save is confirmed though `acknowledged` cannot be written | The log has it. Losing it takes that failure, a power cut and damage to that very sync. See [storage](../docs/design/storage.md) |
| 133 | Only the practice fleet's commands are promised to work as written | The others need a service manager and several machines, so no check runs them |
| 147 | A van's disk is 2.5 times its data | Twice was too little for a van to catch up |
| 151 | An upgraded van's work may wait for its depot's upgrade | An old depot cannot merge by a newer rule, and guessing would split mainline |
| 164 | An import from a pipe or a program may need a second try | Its size is not known ahead, and Larch cannot read it again. It saves nothing and says so |
| 172 | A 0.2 van is not told of a hold | A released program cannot be changed. The same goes for a disk image that runs 0.2 |
| 248 | Through a van, `wait --current` may not end | A known issue. The wait fails, and never succeeds falsely |

Two limits are against the aims rather than a row. A van's branch [goes by values](bugs/T96-pending-work-hides-a-kept-side.md), since mainline does not name its writers.
And nobody can sync from a device, since it has only a part of each mainline.

## Pages that disagreed

These now agree: what review holds by default, expired cursors, `--keep-mine` for new records, short ids on a device, `change-days 0`, barred commits on a full disk,
a device on a full disk, a lone depot's attachments, and the HTTP reference's `scope` and 502.
Fixes had already ended the others: rejected edits that a device saved again, `undo` of a committed split, and retiring the first depot.
