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
values but neither its change nor its signature, and cannot tell which keys it wrote. A write-off takes those values from them too, unless
the operator [saves them again](../docs/operations.md#writing-off-a-lost-commit).

**Not built.** A lone depot could give its own small commits to two vans to keep. That would send those edits twice, and help only when a serving van
is in reach in time. A second depot does the job properly.
