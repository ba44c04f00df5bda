# Keeping the ledgers that devices were given

## The problem

A device's commit names its mainline's ledger only by hash. If no depot has that ledger, the commit gets a footing, and its corrections conflict with what they replaced.
Independent tests showed that this needed no lost disk. Replacing a depot by the manual was enough, and so was retiring one after a split.

## Options

Only the last two were built. The sizes are worked out, and not measured.

| Option | Why, or why not |
|---|---|
| Exchange every ledger that a depot made | Complete, but the list of roots grows by 32 bytes a tick for ever, and needs a mark for each pair of depots |
| Give the device its ledger | It is as large as the fleet's history, which is why devices lack it |
| Keep each device's newest ledger in one table for the fleet | Depots must then agree which is newest, by clocks or by lengths, and a restore breaks both |
| Make a ledger again from the depot's own dates | It needs no message, and covers a clone and a device that a van served. It cannot cover another depot's time apart, and it scans all steps, so it comes last |
| Hand over the ledgers of the slices that a depot keeps for its devices | At most two roots for each device, and none in a fleet with no devices |

## The choice

Depots name those ledgers whenever a link opens, at each one-off sync, and in each bundle for a depot. The other fetches the ones that it lacks, each as its difference from the one before.

A first design passed on all that a depot had heard. Two linked depots would then have kept each other's old lists alive for ever.
So a depot passes on another's list only once that other has left the fleet. A second retirement then loses nothing either.

## Costs and limits

- Each link between depots carries 32 bytes for each distinct ledger, and a bundle about 70.
- A depot that has dropped a device's slice, for age or for room, no longer names its ledger. After a split, that ledger still goes with the depot.
- A device's local branch can stand on an older ledger than its last two, which no depot knows. An independent test found that. The device would have to name those at each round; that was not built, and a test is expected to fail.
- By bundle, the first round only names the ledgers. An independent test found that it ended with no error all the same. The last `bundle apply` now asks for another round while the reply wants any.
