# Weighing a route by time

## The problem

A route was the series of steps with the fewest bytes. That is right for a van with one link. A van with two neighbours gets the usual steps three times as fast as a step that only its depot has.
In [the night of 800 vans](the-whole-fleet-at-0-4.md#the-nights) one van changed depot, was given one direct step of 110 MB, and took 607 s where the median van took 236.

## The rules

- A van says how many neighbours it trades with. A stored step costs its bytes over that many links and one, and a direct step costs all its bytes.
- A direct step for such a van ends at the first mainline on the usual way that has all of the van's commits. Vans that come from the same fork are then given the same step, and can share it too.
- The depot does not rebuild the van's mainline if the count of edits shows that the direct step cannot win.
- A van asks the way again once the step that it is applying has lost its holder, every peer has had two round trips to offer it, and none has.

The same weight settles when a van asks for a step that leaves out its own work. With two neighbours its work must be 72% of the route, where a sixth was enough. It also waits for that step no longer than the route would take.

## What each gains

A van loses its depot 2 s into a day of 20 MB, and its next depot had ended one early step elsewhere. Three links need 27 s. Each row is one run of real processes.

| Build | Seconds after the loss | Downloaded, MB |
|---|--:|--:|
| 0.4.0 | 106 | 39 |
| It names all its mainlines | 36 | 21 |
| All the rules | 28 | 22 |

## Options that we left

| Option | Why not |
|---|---|
| Name a few mainlines first, and the rest if the depot has no stored route | It saves at most 2 KB a request, and costs a round trip and a second path through the code. The answer is often longer than the list |
| Mark direct steps in the store | It changes a stored format. The depot remembers the last 1,024 in memory, and after a restart can at worst choose a slower route |
| Ask the new depot for a route, and compare it with the steps in hand | The swarm already learns within a round trip whether the new depot has each step, so the usual change of depot needs no question |
| Start again at every change of depot | It would empty all three links for two round trips, although the depots nearly always have the same steps |

## What is left

The depot takes every neighbour to have the usual steps, or to be about to. One that followed the other side of a split does not, and the van then has two links for those steps.
