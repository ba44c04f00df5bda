# How a depot knows what a commit had seen

## The problem

Mainline must hold each key's latest writes, in any order of merging. Three roots cannot give that: in a model
of 5,000 random histories of one key with recurring values, the best rule on values alone got 3,773 wrong and
depended on order in 2,903. So a depot needs to answer "had commit A seen commit B?" for any pair, 8 million
times a night, for vans that may be a month behind, and after partitions in which the van's mainline came from
another depot.

## Options

None of these was built twice; the sizes are arithmetic for 800 vans.

| Option | Cost | Why not |
|---|---|---|
| A vector clock in each commit | 800 entries, about 5 KB, in every commit and every mainline | It needs one sequence for each author. A van restored from a copy reuses its numbers, and then a clock claims to have seen work that it has not. Forking the author's id on restore needs the restore to be noticed |
| A commit graph with merge commits | A walk for each question | Mainline commits would depend on the order of merging, so two depots with the same work would differ and keep merging each other |
| A mainline named by its newest commits | Up to 800 ids of 32 bytes in each step | The set below them still needs a walk, and vans would need the graph to tell whether one mainline covers another |
| **A ledger: the set of commits as a prolly tree** | About 70 bytes for each commit, once | |

## The choice

The ledger is history independent like any other tree, so its root names the set. That one property gives:

- the same mainline id for the same commits, with no rule needed to stop merging;
- "what had this commit not seen?" as a diff of two ledgers, in proportion to the answer;
- "does this mainline cover mine?" on a van, which is what keeps a van from moving backwards after a failover;
- `log` on a van, from the summaries, with no commit objects shipped;
- a way for two depots with no mainline in common to find their missing commits: fetch the other's ledger
  against one's own.

Ids start with a height, so a night's entries land together at the ledger's right edge, and two commits of equal
height are known to be concurrent with no lookup. That matters on hot keys, where 800 writers would otherwise
mean 640,000 questions.

## The index

A single tree from key to writers would take as many scattered updates as mainline itself, and double a depot's
work. Instead each step writes one immutable run, in the same sorted pass that merges it. A commit probes only
the runs that hold commits it had not seen: at most a night's worth for a van that syncs nightly. The price is
a key's history, which probes every run. [merging-on-all-cores.md](merging-on-all-cores.md) gives the form of a run.

## Changes as two sparse versions

A change is stored as a version of the old states and a version of the new. So there is no change format: diff
reads it, the tree's writer makes it, collection keeps it, its digest is its roots, and a bulk commit is the
same thing with whole versions in place of sparse ones. It costs the old values on disk. On the wire they are
free when both ends hold the base.

## What went wrong

- **A commit must not claim more than its author saw.** The first plan let a van merge a peer's commits that
  rested on a newer mainline. The van's next commit would then have seen that mainline by ancestry, though none
  of its values had been on the screen, and would have overwritten them silently. A branch's mainline now has to
  cover the ledger of every commit on it, and saves are sealed before the branch moves to a new mainline.
- **Folded saves break restores.** A copy taken with unsealed saves commits them a second time, concurrently with
  everything the crew did later, so old values come back as conflicts. A depot now indexes commits by author and
  point in history, and tells the van of the twin before it seals. Telling a save made before the copy from one
  made after the restore, in general, takes information for each save, which is what folding exists to avoid.
  That case is left as a reported conflict, and no rule on what is stored can do better. Take a key that the original
  committed as `b`, and that the restored van holds as an unsealed `a`. If `a` was saved before the copy, `b` replaced it.
  If it was saved after the restore, the two are concurrent. The commit and the van's trees are the same in both cases, and
  only clocks differ, which may be wrong. Noticing the restore, by a file's identity say, is not enough either: a moved
  directory looks the same, and a twin made from an older copy has not seen its saves. A wrong guess would drop a save silently.
- **Write-off lost a commit that was not lost.** A van that held the commit in its own mainline moved to the
  depot's, where it was written off, and never offered it again. The first test of write-off caught it. A van now
  puts such a commit back in its inbox.
- **Merging by field from a common base depends on order,** since which writes a depot has looked up depends on
  which commit came last. Applying the rule of latest writes to each field, over all the writes that some latest
  write had not seen, needs no base. The choice to merge by field is in each commit and not in the depot's
  settings, or two depots that heard of it at different times would disagree for ever.

`tests/latest_writes.rs` checks mainline against a model at every step of 150 random histories, and finishes each
in two orders.
