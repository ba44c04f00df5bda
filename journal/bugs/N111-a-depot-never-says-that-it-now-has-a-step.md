# N111. A dead leader's van never used its new depot for the step under way

**Found by** reading the swarm's code against [the night of 800 vans](../the-whole-fleet.md), in which the dead leader's vans lost up to 55 s. No answer was wrong.

**Cause.** A van asks each peer once whether it has a parcel, and the peer answers when it does. But it answered later only for a parcel that it had downloaded, and not for one that it had made.
So a van that reached a follower before that had published the step never heard of it there. It took the whole step from its neighbours, while its depot's link ran ahead to later steps. With no neighbour, it waited 20 s and began again.

**A wrong guess.** We had blamed the pieces of a stream. That night had 800,000 edits, and no step of under a million is streamed.

**Fix.** A depot that publishes or joins a step tells those who have asked for it. The message is not new, so vans of 0.2 gain too.

**Test.** `a_dead_leaders_van_finishes_its_step_at_a_depot_that_was_behind`, in the simulator, fails without the fix. The large night's traces were not kept, so it is not proved that this was all of its loss.
