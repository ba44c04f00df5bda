# Ledgers from recipes

**The problem.** A device's commit names its ledger only by hash. A depot that lacked that ledger asked the others one after another, and refused the commit until one gave it.
So when a depot hung or was lost, its devices could not hand their work to any other, although the others had nearly every commit of that ledger.

## Options

None of the first three was built, so they have no figures.

| Option | Why not |
|---|---|
| The device carries the ids since a ledger that all depots have | 12 KB for each second of the peak, in every slice |
| The device carries a sketch of the set, and the depot decodes the difference | The sketch must be as large as the difference, which is hundreds of commits |
| A depot gives out a mainline only once another has its ledger | A depot that is cut off must go on serving |
| **Depots keep each other's intents as recipes** | Chosen. An intent already lists the commits and leaves before the merge, so it needs only two more hashes |

A ledger is a function of its set of commits, so rebuilding one merges nothing. Recipes stay in memory. After three seconds a depot stores any ledger that it has not made by repeating the merge.

## When no recipe got through

The depot stores the commit without its ledger, and acknowledges it. Two things had to change for that to be no worse than refusing it.

- **The device may never return,** and only it knows what it had seen. So the depot takes the commit only with the device's trail, and stores that beside it.
- **A commit with no ledger used to get a footing on nothing after ten minutes.** In a long split, every edit of an existing key would then have conflicted. The ten minutes now start when the ledger is known to be lost.

A leader that found nothing ready also slept until the set of commits in its inbox changed. A commit that gets its ledger changes no such set, so the view now counts those that lack one.

## Limits

A van still refuses a device's commit whose ledger it lacks, since it could not pass the trail on. So does a depot that gets it by bundle.
Tests and 600 seeds of the simulator's devices cover this design. The time that it saves when a depot is lost was not measured.
