# Depots that are apart

**The problem.** After a split of 30 s, a van with a neighbour on another side lost up to 97 s. A depot merges several times as fast as its vans download, so each side had merged its whole share
before the split ended. The chains then met only at the night's last mainline, and the link across the seam was idle all night.

**The rule.** While another depot is silent or on a chain of its own, a depot keeps only seconds ahead of its vans. The rules are in [failover.md](../docs/design/failover.md#while-depots-are-apart).

An earlier look had [ruled this out](slow-depots-and-splits.md#vans-at-the-seam), since three sides would merge three times 30 s of work. That holds only in a night's first seconds. Later the sides have much the same
commits waiting, and take them in the same order. They also have steps in hand from before the split.

## Before and after

`larch-sim timed --crews 500`, one run each. Cells are the most seconds lost by vans that were cut off, their neighbours, and the others. Each build is compared with its own good night.

| Fault | Just before 64e39be6 | 2fec3d6b |
|---|---|---|
| None: the worst van's night | 134.5 | 131.5 |
| Dead leader | 2, 0, 0 | 1, 1, 3 |
| Paused leader | 5, 2, 3 | 3, 1, 2 |
| Stalled leader | 9, 6, 4 | 3, 2, 0 |
| Leader cut off | 50, 8, 4 | 8, 3, 3 |
| Follower cut off | 50, 4, 3 | 8, 0, 1 |
| Split three ways | 57, 14, 11 | 16, 7, 5 |
| Vans unplugged | 34, 16, 8 | 37, 14, 9 |

The old loss grew with the day. The new one is the same for 800 crews as for 500.

## What failed

**The hold alone gained almost nothing:** 52 s lost in a split. The depot guessed what its vans had in hand from when they finished steps. But vans fetch far ahead, so steps end in bunches, and the vans looked many times too fast.
The depot then took the night for over, and merged everything. Now each van says how many bytes it lacks and how fast they come, whenever its last word would mislead.

**Going by the middle van** let the quicker ones run dry, since vans at a seam are slow. The depot goes by the first quartile.

**The same word shortens a good night** by 1 to 3 s. A leader used to gather commits until its vans were dry, and they trade badly with under 6 s in hand.

## What is left

- With 800 real vans, at f370cf42, vans at a seam still lost 40 to 50 s. The followers lagged their leader by 10 s, so its side had merged 343 commits of 800 and they lacked many.
  A leader could also wait for its followers to begin one step before it begins the next. That is not built.
- A second such night, at e00f4ed5, cost them 55 to 80 s. Two sides held at 191 commits and the leader at 339, with 372 in their union. But as the split ended the leader went on to 651, so the chains met only at 669.
  The likely cause: until its first news a returning depot seemed to be at the empty mainline, and so on the leader's chain. That is mended, and the night has not been run again.
- A depot that is silent for good costs its fleet up to a minute of steps of 6 s.
- A paused leader wakes with no vans and no memory of the night's steps, and may lead again. That night had 25 steps where a good one has 8.
- Beside an unplugged van, two vans that are two links apart probably take some of the same pieces from their depots. Shares are agreed only between neighbours.

## The start of a night

A van at 600 ms ends about 10 s after its bytes allow. Its depot's link is full after 5 s: handshakes, a route, a request and slow start. Its neighbours' links then have their own slow start, and for some seconds carry all that the neighbours have.

We built a memory that neighbours add speed, so that a later night needs no measure of the depot alone: `remembering-a-gain.patch`. It gained 0.5 s in the simulator, over two seeds.
Nine real vans behind kernel links took 52, 55 and 51 s with it, and 55, 54 and 51 without, on a busy machine. It was not kept.

## Bad nights' bytes

`bad_nights_are_weighed` stood at 1.45 against its limit of 1.5. With eight other timings of its jobs, three failed or touched the limit, and the worst was 1.82. The worst vans had followed a neighbour on another depot's chain, or taken many small steps from one a moment before their depot answered.

| Change | Worst of those eight |
|---|--:|
| None | 1.82 |
| A van lets its depot speak first, and names a head that a neighbour has told it | 1.53 |
| Small work that was uploaded twice is not downloaded again | 1.41 |

For the last row only the seed that had been over 1.41 was run again. Eight fresh timings then had two failures of another kind, at 2.07 and 2.17: [N135](bugs/N135-three-finds-of-fresh-seeds.md).
With that mended they gave 1.49 and 1.36, so the test is still near its limit on some timings. On its own it stands at 1.37.

Delaying the second upload would save as much as the last row, but a slow depot's vans would wait longer.
