# Tiers of writers

**Problem.** A fleet that is linked all day makes about a million commits a day. At a million, Larch 0.2 took 0.6 s for a step with one put-back, 2.1 s for a key's history,
2.6 s for a late commit and 6.6 s to revert an early one. Each listed a ledger, and most then probed one run for every step, so all grew in a straight line.

## Design

| Option | Why, or why not |
|---|---|
| One tree of all writers, updated by each step | Every step would rewrite scattered leaves of a second large tree, with mainline locked. Not built |
| Merge the runs as they are | A run has only fingerprints, so its pages cannot be put in order with another's. Nor can it list the keys of a range, which reads by date need |
| Name a commit by its rank in the tier's ledger | About 3 bytes in place of 7, but every merge would renumber them all. Not built |
| **Runs as before, and tiers with whole keys behind them** | The merge pays nothing new. A tier reads its commits once more, in the background |

- A tier is stored under the ledger that it starts from, and holds the one that it ends at. So the records prove what they cover. Losing one, a crash, an upgrade
  and a clone are all the same case, and no lock is needed.
- Once the later tiers are three times the size of one, they all merge. In a simulation of ten years' tiers that leaves at most 40, and rewrites an entry at most 12 times on average.
- What a late commit had not seen is never listed. The depot finds each key's writers, and asks the commit's ledger about those few.
- Ids sort by height, so two ledgers are compared only as far as the older one's highest commit wherever the newer commits cannot matter.
- A commit that damage has taken is left out of the tiers, so that its run still keeps it from holding up other keys.

## Wrong guesses

The index was not the only thing that listed ledgers. So did sorting the inbox, finding written-off commits, `covers` and the log's order. A revert listed one twice:
to see if it had been made already, and to find stand-ins. A test that counts every id that is read found the second:

| Steps to revert an early commit | At 400 commits | At 6,400 |
|---|--:|--:|
| With tiers alone | 930 | 12,878 |
| Looking only at the keys' writers for an earlier revert | 528 | 6,481 |

Tiers now also list the commits that have a purpose, and the test holds each daily job to about twice the work at 16 times the age.

## Result

At 300,000 commits. The two columns come from separate runs: 0.2's is the processor time of its program or server, and the other is wall time within one process, from `benches/age` before there were packs.

| Milliseconds | 0.2 | With tiers |
|---|--:|--:|
| A step with a put-back | 220 | 15 |
| `revert` of an early commit | 1,900 | 19 |
| A late commit (0.2's came by bundle) | 900 | 42 |
| `history KEY` | 600 | 4 |

The late commit took 83 ms at 210,000 commits, on shared cores, and its cost has not been profiled.

## The fleet's recent work

`/metrics` and the page counted tonight's commits at every look. Stored totals would cost each step a write for each author, and tonight's start moves.
So a server keeps 24 bytes for each recent commit in memory, and reads only new ones. Its first look costs as before.

## Left as it was

A depot still rebuilds an absent van's mainline only within 16,384 commits. The stored steps cost 1.08 to 1.24 times the bytes of a direct one, and no processor time.
