# Keeping the ledgers that devices were given

## The problem

A device's commit names its mainline's ledger only by hash. If no depot has that ledger, the commit gets a footing, and its corrections conflict with what they replaced.
Independent tests showed that this needed no lost disk. Replacing a depot by the manual was enough, and so was retiring one after a split.

## Options

At first only the last two were built. The sizes are worked out, and not measured.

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

## Every ledger, by link

That choice was too narrow. A depot does not know every ledger that devices have: a van may have given the slice, a local branch may rest on an older one, and a full disk drops the kept slices.
Naming those too, case by case, would have needed word from every van and device. So the first option above was built after all, for links.

Each depot keeps a mark of the last mainline that it has taken from each other depot. The other names its later ones, at each link, at each one-off sync, and every ten minutes while they stay linked.
Linked depots have nearly all of those already, and fetch nothing. The mark has the ledger's root, so a restored depot notices that the number is no longer its own, and names the last 90 days again.

Bundles keep the short list. A bundle cannot ask for the mark, and each ledger that it names costs a further round, even in a fleet with no devices.

## Piecing a ledger together

A ledger is still lost if its depot is lost before it has met another. The commits usually come back from the vans and devices, so the ledger can often be made again.

| Option | Why, or why not |
|---|---|
| Count a write as seen if the device replaced its very value | It overwrites a value that [came back unseen](bugs/V204-saving-again-overwrote-an-unseen-write.md) |
| Tell each device which commits wrote its keys | Exact, but it costs bytes in every push, and a van cannot prove the list |
| Give each device a sketch of its ledger | Exact up to the sketch's size, and it changes what a device stores and what each tick costs |
| Try the commits that are lower than the device's, less a few of the highest | It needs no message, and the root proves the result. This was built |

A depot makes up to 320 tries for each lost ledger, just before it would make a footing. That covers any three of the twelve highest commits. A crowd with hundreds of commits in flight is beyond it.

## Costs and limits

- A link between depots carries about 38 bytes for each mainline since their last link. A depot stores each ledger that another made while they were apart.
- A bundle carries about 70 bytes for each distinct ledger of the kept slices. It leaves out one that a van gave, or that only a local branch rests on.
- By bundle, the first round only names the ledgers. An independent test found that it ended with no error all the same. The last `bundle apply` now asks for another round while the reply wants any.
- A depot passes on only the kept slices' ledgers of one that has left. Any other reaches just the depots that met its maker.
- A footing stands, even if the commits that would have completed its ledger come later.
