# Reading by date

**Problem.** A depot keeps every commit for ever, but only 45 days of mainlines, and far fewer in a busy fleet. Nobody could ask what a parcel was on a given day.

## What a date means

| Option | Why, or why not |
|---|---|
| When the author saved | A van that was away adds to the past, so the same question gets new answers. Vans' clocks are also the least reliable |
| **When this replica's mainline took the work** | The answer is a mainline that really existed, and has an id. Depots can differ by a few steps |

A binary search of the arrivals needs no new table, but one step under a wild clock would mislead it for other dates. So arrivals are filed by time, and
the latest up to the date wins. Larch 0.2 filed none, and its arrivals are read through.

## From a date to a ledger

An arrival had only the mainline's id. The first plan was to note the ledger's root and look it up, but collection drops each ledger that no commit names.
Keeping them all would pin a path of nodes for every step. So the depot starts from the last ledger that some commit names, adds the commits that arrived since, and checks the root.
Taking commits away from a later ledger is not exact: it cannot tell whether one that turned up late was absent or written off at the time.

## From a ledger to keys

`rewind` takes each undone commit's word for its old states, and holds all those commits in memory. That suits a night, with the id as a check, but not one key
from years ago. `Past::states` finds a key's writers in the [index](tiers-of-writers.md), keeps those that the ledger has, and settles them as a merge would.

For a range, the keys that may differ are those written since, and two kinds more: the keys of a commit that a later one puts in doubt, and any key if a written-off commit has since turned up.

A version of one range is a slice, as a device's is. So a key outside it is refused, and never reads as absent or as today's value.

## Checks

The crew model notes each depot's mainlines, drops them at the end of the history, and reads each by its date, in whole and in parts.
