# Where a night's links stand idle

## The problem

At full size the worst van took 213 s, where its bytes need 186. The depot was always ahead, so the loss lies between the vans.
`larch-night` now prints how full the last van's links were through the night.

## What the links did

These are two nights of 67 MB (`--crews 40 --workload opaque --keys-per-edit 5`), on a machine with a load of 100 to 240. The first took 122 s against a floor of 97.
In the second we read `ss -ti` in each server's namespace. A cell is the share of a link's rate that was acknowledged in 4 s, in %.

| Link | 0 s | 4 s | 8 s | 12 s | From 16 s to 68 s |
|---|--:|--:|--:|--:|--:|
| Depot to the van at 50 ms | 65 | 99 | 98 | 101 | 99 |
| Depot to the van at 600 ms | 8 | 48 | 88 | 106 | 99 |
| The near van to the far one | 0 | 1 | 47 | 105 | 90 |
| The far van to the near one | 0 | 3 | 23 | 67 | 82 |

- **The start costs a far van about 10 s:** its handshakes, a slow start from the depot, the measure of that link alone, and a second slow start between vans.
- **Links between vans then run at about 90%,** and had nothing to send in one look of seven. The depot's links were full throughout, so they must have carried some pieces twice.

## Telling neighbours what was asked for: built, and left out

A van that runs out of its own share takes the earliest pieces that no neighbour has. We guessed that those are just the pieces on their way to the far van.
[The patch](expected-pieces.patch) has each van tell its neighbours what it has asked of its depot, and they leave those pieces for 4 to 8 s.

On the simulated links, three vans at 50, 200 and 600 ms fetched 40 MB, with four seeds:

| | The last van, s | Sent by the depot, over the parcel |
|---|---|---|
| As it is | 59.8, 61.4, 60.4, 60.8 | 1.06, 1.08, 1.07, 1.10 |
| With the patch | 59.7, 60.5, 60.4, 60.1 | 1.06, 1.08, 1.07, 1.07 |

That is 0.7%, which does not pay for a message. The simulated links have [hidden such losses before](far-links.md), and the patch has not been run on the kernel's TCP. That is the next thing to try.

## Not built

A van remembers only that its neighbours added nothing. If it also remembered that they had added speed, it could start all three links together on later nights. By the table that is worth 3 to 4 s to a far van.
