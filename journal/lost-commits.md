# Commits that the depots have lost

**The problem.** In 3.7% of simulated runs a depot's disk was lost and an operator had to step in: send every van to a depot with something saved, and write
off what still waited. There were two gaps. A depot did not hear of a van's stranded mainline until that crew's next commit. And a merged commit was
offered again only to a depot, so one that only a relayed van held could not get back.

**Options.** Depots could compare ledgers with every van that is ahead. That needs a new stored list, does not pass through relays, and fails when the
van's mainline was signed by a depot since retired. An empty commit needs none of that: it already travels everywhere, carries its ledger, and waits visibly.
The list of what it waits for then spreads outwards by distance, so it cannot loop. The price is a stray empty commit when a van has been ahead of all its depots for a minute.

The simulator's operator may now only write off a commit that no survivor holds. Of 2,000 seeds, 19 fail without the empty commit and 1 without the list.

**Our wrong guess** was that most of the 3.7% could be healed. In 20,000 seeds, 3.4% still ended with a write-off:

| The lost commit | Still in some replica's mainline | In none |
|---|--:|--:|
| Made on a depot | 995 | 29 |
| Made on a van | 110 | 22 |

Nine in ten were saved on a depot, which was then lost before a second depot had them. Vans get such a commit only as part of a step, so they have its
values but neither its change nor its signature, and cannot tell which keys it wrote. A write-off took those values from them too.

## Vans keep a depot's commits

**Our second wrong guess** was that a second depot does the job. Many fleets start with one, and with two the second is sometimes away. A single
`put` in the office then stopped every van that had seen it, until an operator came, while `sync` exited 0.

| Option | Cost |
|---|---|
| Send the commit as any other | Its values twice: a wire ratio of 2 for all that the office writes |
| Send it to two vans only | The same for those two, and they may be away when it is needed |
| Rebuild it from the step, and send only its signature | Nothing, but only when the step holds that commit alone |
| Have the depot work out the lost values from a van's mainline | Nothing until the loss. But it needs the depot's state at any old ledger, and invents a commit that nobody made |
| **Send it as references into the mainlines before and after** | Chosen. Two ranks for each edit, or next to nothing when the commit is much of its step |

A van that learns 10,000 scattered edits among 70,000 keys receives 74,352 bytes if it keeps the commit, and 73,960 if another van made them
(`keeping_them_does_not_send_their_values_twice`, one sync on loopback). Only the chosen option was built.

The van asks only the commit's author, which declines if a linked depot has it. A bulk commit is left out, since keeping it would pin two whole versions.
When nobody holds a commit, a van tags its mainline before it follows the write-off. Saving the lost values again unasked was rejected: a van cannot tell them from other
crews' later changes, and 800 vans would each send them.

## Keeping by room, not by age

A van kept its merged commits for 45 days by its own clock. One that saved in 1970, or collected once in 2099, dropped them at once, and
a restored depot never got that day back. Dates from depots only move the fault to their clocks. A count of days that rises by at most one for
each collection still loses a day to each wrong reading. Commits were already bounded by room, one edit for 64 keys, so now that is the only bound, with a
limit on their number. A van ends up keeping more: at most a thirtieth of its data, as before, but it gets there after years where it used to stop at 45 days.

## A withdrawal that is buried before its target turns up

A depot replays a key from its newest write down, and stops at what a standing write has buried. We assumed that whoever had seen a
withdrawal had seen its target too. A write-off breaks that: a later write buries the withdrawal, and not the lost commit. When that commit turned up, it was
taken for a standing write and buried the one under it, which was then lost. The crew model found it once in 60,000 histories (seed 528003).

Now a buried withdrawal counts while any of its targets is not buried, and no write is judged before the higher ones that its ledger lacks.
Of histories that weave reverts and undo before a write-off, the old build failed 30 of 600, and the new one none of 2,000.
