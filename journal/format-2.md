# Format 2, and the upgrade from 0.1

## The problem

The new rules of merging need a commit to say more: which writes it withdraws, which only join a conflict, how many
keys it deletes. Structures are encoded by position, so any new field is a new format. But a commit's bytes are its id,
and ids are in every ledger, so the commits of 0.1 can never change. A depot may hold millions of them.

## Telling the two kinds of commit apart

| Option | Cost |
|---|---|
| An enum around the commit | Every stored commit and every bundle of format 1 starts without the enum's byte. Either the upgrade rewrites every record, or each reader has to be told which format it reads |
| A second table for new commits | Two lookups everywhere, and bundles still need two readers |
| **A first byte that 0.1 never wrote** | One hand-written decoder |

A commit starts with its height, and the lowest height is 1. So format 2 starts with a zero. One decoder then serves
records, messages and both formats of bundle, and the upgrade touches no commit. A ledger entry is a whole value, so
there the new fields simply follow the old, and their absence marks a commit of 0.1. The digest has a new purpose too, so
no bytes can be signed as one kind and read as the other.

None of the rivals was built: they differ in code, not in anything that a measurement would show.

## Room for later rules

A rule is a number and some bytes. That suits a few parameters, but a withdrawal or a unit says something of each of
thousands of keys, and a commit must fit one message. So a commit may also have a tree of *marks*, from a key to bytes.
Its root is signed, and links and bundles carry it without reading it. That is what lets a replica pass on a commit whose
rule it does not know. An ordinary commit pays two bytes for having neither.

The first plan was to start each mark's key with its rule's number. Keys can already be as long as a tree allows, so the
number has to go in the value.

A member can still sign a commit of format 1, since nobody can tell it from one that a van made before its upgrade. Such
a commit has no count of deletions. Any check that rests on that count has to take it from the change itself.

## Who upgrades what

The store stamps its `head` first, once it is sure that no 0.1 process is there, since a running 0.1 would write the old
number back. The records follow, in steps that each commit with a count of the steps done. So there is no state between
the two that needs undoing: a store with the new number and no count is just one whose steps are still to run.

New stores run the steps too, on nothing. The alternative was to write the count when a replica is made, but a clone that
0.1 began and 0.2 finished would then have been marked as upgraded with old records in it.

Saves that 0.1 had not sealed become a commit of format 2. Sealing them as format 1 during the upgrade would have kept one
more id in the stored fleet's texts, but it would take those saves out of the crew's next commit, would write to a
backup's history on a mere read, and would keep 0.1's way of sealing in the code.

## Checked against the 0.1 program

- Forty random fleets of two depots and four vans were made and worked by 0.1, with conflicts, merges by field, bundles,
  unsent commits, local branches and an unused invitation. Each was upgraded in a random order while crews worked on both
  sides of the gap. Every replica read the same just before and after its upgrade, and every fleet converged with no write lost.
- In forty more, a 0.1 depot and two upgraded ones merged the same commits of 0.1, with undo, reverts and merges among
  them, from different starting points and in different orders. All three always reached the same mainline id.

The first `larch root` after an upgrade, and the second, in milliseconds (medians of five, warm, on a busy machine):

| Depot | First | Second |
|---|--:|--:|
| 1,000 keys | 10 | 5 |
| 5 million keys | 10 | 6 |
| 1,000 keys, 3,000 mainlines kept | 111 | 13 |
