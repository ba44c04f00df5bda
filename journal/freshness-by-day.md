# Freshness by day

## The problem

With 30 linked vans that each saved every six seconds, a save showed on a working colleague's branch after 64 s, and 116 s at the 99th percentile. Three waits made that up: the writer sealed once a minute,
the depot made a small step every ten seconds, and the reader's branch did not move until it had sealed its own saves. [The manual](../docs/design/sync.md#freshness-by-day) has the figures and their method.

## The reader

| Option | Result |
|---|---|
| Seal whenever a step comes | Every working crew makes a commit for each step, and each commit costs every van 38 bytes. An earlier trial with a second for both waits took 4.7 times the download and 5.4 times the writes |
| Move the saves onto the new mainline, if it leaves their keys alone | It loses values. If the office changes a key and changes it back, the crew's commit claims to have seen that, and replaces it |
| Keep the head where it is, and give reads an overlay | Not built. Every command that reads a key in order to write it would have to know of the overlay, and one that did not would drop a save of the older value with no trace |
| **Move the head, and keep the one that the stint began on** | Chosen. Reads, guards, watches and exports need no change. Sealing puts the saves back on the start, commits there, and follows again |

The commit is the very one that a branch which had waited would make, so no rule of merging and no message changed. That holds while no saved key has moved, so a step that moves one waits, and a save to a moved key seals first.
Anything unusual also waits for the seal, which is at most ten seconds away: a returned key, a guess, a write-off, a change of a device's ranges, an undone merge, or over 256 edits. That limit keeps the rewriting small on a full disk too.

If the start cannot be read, the saves are committed on the newer head. Sealing them as joins would be stricter, but would make a conflict of every saved key.

## The writer and the depot

A crew seals at its first pause, within a budget of one commit in 10 s after a burst of four. Small steps come every 3 s. The gains were measured together, and not one by one. By arithmetic the writer's wait fell from 30 s to 5 s on average,
the depot's from 5 s to 1.5 s, and the reader's from 30 s to nothing. Without the reader's change the median would be about 11 s.

A crew that never stops makes six times the commits that it did. With 30 such crews a van moved 1.6 times the bytes and wrote 2.2 times as much. A crew that works in bursts makes one commit for each, as before.

## A full van in a busy fleet

A van already rested after 16 steps of 1,000 edits or more, but smaller steps never counted. With a step every 3 s, a fleet of 300 edits a second would have had it follow all day, at about six times the writes.
Now a small step counts as part of one, so the van follows only up to ten edits a second. It used to end its rest when the head stood still for a minute, which never happens while one crew works. It now goes by the edits that have come.

Twenty steps a day cost 1.7 times the writes of a night in four steps, and 2.4 times those of a night in one. Ten steps cost 5.1 KB an edit, which is 1.3 and 1.9 times. Bytes hardly change.
Those costs were measured with real processes, and the pace itself only by tests on a paused clock, since it takes a store of real size. No night was timed again. Its steps of 3,000 edits or more are made and taken as before.

## What the models showed

The crew model's `hear` brings a van a mainline without sealing. Its oracle books the saves to the start, and fails any save whose key has moved. It found nothing in 2,000 histories that all had the theme.
The simulator's served vans follow in this way in about one seed in ten. Its first failure was its own: a save failed with the disk, and the next step brought the very same value.

## Runs of real processes

### Freshness by day, measured

The aim is that a save [shows](../docs/design/sync.md#freshness-by-day) on a working colleague's branch in 10 s at the median, and 30 s at the 99th percentile.

| Fleet | Commits a second | Median | 99th percentile | A crew's link and disk, each minute |
|---|--:|--:|--:|---|
| 30 full vans | 3 | 6.5 s | 12.5 s | 52 KB, 3.7 MB |
| 30 devices | 23 | 6.9 s | 12.7 s | 21 KB, 1.0 MB |
| 100 devices, on 32 cores, in three runs | 298 to 343 | 2.6 to 3.3 s | 10.8 to 11.1 s | 28 KB, 1.1 MB |

`python -m benches.freshness` runs these as real processes over loopback, with one depot and under half a million keys. Each crew saves two keys about every six seconds, and other devices make the rest of the commits.
The first two rows are single runs of two minutes, on three cores of a loaded machine. The last measured 40 s, when many crews had only just begun and could still seal at every pause, so its median is lower than a long day's.
A depot that is short of processor is slower: on those three cores, 69 commits a second gave 15 s and 35 s.

### Many small steps

What a day costs [a van that stays linked](../docs/design/sync.md#a-van-that-stays-linked) was measured on 4 million keys, with a day of 0.4% of them (`python -m benches.freshness … steps 4000000`):

| The day is taken in | Bytes moved for each edit | KB written |
|---|--:|--:|
| One step | 49 | 2.8 |
| Four, as in a night | 49 | 3.8 |
| Twenty, as in ten hours of resting | 50 | 6.6 |
| 400 | 68 | 17.1 |
