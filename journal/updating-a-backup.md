# Updating a backup

**Problem.** A backup copied and rehashed everything, so a nightly one of a ten-year depot would take longer than the day.

| Option | Why, or why not |
|---|---|
| A new directory each night, with hard links to the last | exFAT has no hard links, and a directory cannot be swapped in one step everywhere |
| Mirror the original's files | Each segment that a collection rewrites would be copied again, and a cut would leave a mix |
| Copy trees by hash into an ordinary store | Nodes get other places, and no store has an index of hashes to find them by the next night |
| **Copy the places that the backup lacks** | A backup keeps each node's place already. Marking both stores gives the difference, at a bit for each node |

- **New means not reached by the earlier backup.** The first plan was to compare footers. A run that was cut between copying and checking would then have left nodes that no later run rehashed.
- **The backup's own log is in the way.** Its number is one that the original comes to use. So the backup first starts a log above all of the original's segments, and never folds its records into nodes of its own.
- **A segment that gains nodes is rewritten with its old ones too,** so the earlier backup is whole until the new log is named. In practice that is one log of up to 4 MiB.
- **Room against writes.** An ordinary collection copies up to four bytes for each that it frees, which would spoil the aim of 1.2 times what is new.
  So an update rewrites for only an eighth of what it copied, until half of the backup is dead. From then on it pays up to one byte for each that dies.
- **A restored replica may not update an older life's backup.** That backup may be the only copy of the work since.

Marking still reads the parents of all leaves, in both stores.
