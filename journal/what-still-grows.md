# What still grows with age

[Thinning](thinning-old-steps.md) and [serving before history](serving-before-history.md) dealt with files, collections and clones. These are the other costs that followed a fleet's age or size.

## A key that many members write

A write that settles a conflict has the whole conflict as its old state, under its commit's hash. So each such commit brought its own copy of every side.
`benches/age` gives a depot's bytes for a commit that writes the hot key, less those for one that does not:

| Vans that write it | 20 | 200 | 2,000 |
|---|--:|--:|--:|
| Once the commit is old | 334 | 1,266 | 916 |
| While it is among the newest 16,384 | 718 | 2,376 | 15,732 |
| The same, now that a step's commits share their copies | 563 | 181 | 113 |

Old commits already shared one copy, so the growth was bounded. The same sharing now runs as a step merges, where the commits are in hand and nothing need be searched for.
Commits of different steps share only once they are old. Linking each arrival to mainline's own copy would share more, but every way of receiving a commit would have to do it.

## An idle sync and attachments

A sync asks again about each attachment that its peer once confirmed, since a disk may have lost it. That took 250 bytes for each between depots, and 50 to 85 on a van.

| Option | Why, or why not |
|---|---|
| Ask only after the depot says that it has lost something | The question is how it finds that out |
| The answerer remembers each page that it was asked, by digest | One new attachment changes its page, so a day's work changes nearly all. It would help only a fleet that attaches nothing |
| **Two depots compare a digest of each page of those that they share** | Both know the set already, and both still look for every file. A page that differs is listed as before |

A depot does not know which attachments a van has cached, so a van still lists them. That is bounded by its cache, and not by the fleet's age.

## Bundles

A depot's retired key lists every member, and every bundle carried it. A reply to a van now leaves out the revocations that the van's bundle had.
The van's own bundle still has them all, because that is how a restored depot hears of them again.

A van's trail, by which a depot makes its mainline again after a fork, went back 2,048 commits: two nights at 800 commits a night, and three minutes at a million a day. It now goes back to the van's last evening.

Two more limits count the whole fleet's commits, and were left. Review looks through 10,000 for an author's earlier doubles of the same day, and a depot through 200,000 for the commit that names an attachment under another key.

## A van's ledger

It grows by 44 bytes a commit, and **this was not changed**. What follows is an argument, and no model of it was run.

Ids sort by height, so a van could keep just the right edge of the tree and the hashes of the subtrees to its left. No id would change. It would need all of these:

1. **A third answer.** About 170 lines ask the ledger whether it has a commit. An absent subtree must be an error in the store, as a commit in arrears is, so that a caller which was overlooked refuses.
2. **A store that knows an absent subtree from a damaged one,** in collection, `verify`, repair and backup. Otherwise repair would fetch the ledger back.
3. **Steps that carry old nodes.** A late commit changes an old leaf. Which leaves a van lacks must not depend on the van, since all vans share a step's pieces.
4. **A horizon no nearer than custody's.** A restored depot takes from a van the entries between its backup and each commit that the van guards. So a van must keep the entries since
   the oldest such commit's depot was last backed up, which it does not know. With the 45 days for which it keeps deltas, that is 2 GB at a million commits a day, and not 1 MB.

The fourth decides the size, and the second makes it a new stored format. A commit whose ledger nobody can supply merges on a footing, which may make needless conflicts, so a nearer horizon would be safe but coarser.
