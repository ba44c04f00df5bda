# What a sync on a LAN waits for

**Problem.** A LAN should not wait for a slow compressor, and below 4 million edits every link gets the strong codec.
Sending 400,000 edits over loopback took six times as long as importing them.

**Decision.** Keep the strong codec on every link, and stop encoding the same edits three times.

Figures are from `benches/scripts/time_sync.py`, with the depot on four cores and the vans on four others of a
busy 32-core AMD EPYC, and warm files. Builds took turns, three runs each. *Before* is 2256c30. The 400,000 edits fall among 25 million keys
(scattered), 5 million (clustered) or 10 million (opaque), which is denser than a real day. Smaller days have 5 million keys.

## The timeline

I expected timers, or the codec's speed. A temporary print around each job of `Node::work`, which all the timed builds had, showed six stages in a row, with under
50 ms between them, each on about three of its four cores. Median seconds for 400,000 scattered edits:

| Stage | Where | Before | After | What the profile shows |
|---|---|--:|--:|---|
| Seal the saves | van | 0.92 | 0.91 | a diff, which reads two leaves an edit |
| Encode the commit | van | 1.78 | 1.42 | the model is about half |
| Decode and store it | depot | 1.45 | 1.64 | the model is over half. The runs after took 1.42 to 2.14 |
| Merge | depot | 1.42 | 1.39 | hashing and packing leaves, as in an import |
| Encode the step | depot | 1.97 | 0.02 | a diff, and the model again |
| Encode the step, to relay it | van | 2.22 | 0.03 | the same a third time |

## What was kept

**A lone commit's blocks are its step's (ae8a6e9).** If a commit was made on the mainline that it joins, and touches no conflict, then
the step has the same edits against the same tree. So the step is the ledger's block followed by the commit's blocks, byte for byte
what encoding gives. No format changes. The depot then signs blocks that a van made. It has decoded them against that
tree and checked them against the commit's id, so they are right. A van could pad them, but it could as well send large values.

**A van does not read the base to pack its own commit (ae8a6e9).** That pass finds edits to the crew's earlier edits, and a commit with no
parents has none. Another's commit is still checked, since it may lie.

**One pool of threads for a change, and buffers sized at the start (d911d12, dab195b).** They took 10 to 25 and about 40 MiB off a sender's peak, at the same speed.

## Strong against fast

Both rivals were built as if a replica knew at no cost that its link is a LAN.

- *Fast commit* (ac55086): the commit is fast and the step strong, so thin links to vans lose nothing. The sender does not keep the step for relaying.
- *All fast* (412df05): the step is fast too. That is the most that any choice of codec could gain.

Seconds to send a day and wait for the merge, least and greatest:

| Edits | Before | Kept | Fast commit | All fast |
|---|---|---|---|---|
| 100 scattered | 0.052 to 0.060 | 0.042 to 0.052 | 0.036 to 0.045 | 0.035 to 0.041 |
| 100 clustered | 0.036 to 0.041 | 0.029 to 0.034 | 0.026 to 0.029 | 0.023 to 0.025 |
| 100 opaque | 0.037 to 0.046 | 0.034 to 0.039 | 0.034 to 0.040 | 0.035 to 0.038 |
| 10,000 scattered | 0.62 to 0.75 | 0.37 to 0.39 | 0.42 to 0.47 | 0.25 to 0.30 |
| 10,000 clustered | 0.45 to 0.49 | 0.24 to 0.31 | 0.20 to 0.23 | 0.12 to 0.15 |
| 10,000 opaque | 0.48 to 0.51 | 0.29 to 0.30 | 0.34 to 0.35 | 0.25 to 0.26 |
| 400,000 scattered | 9.5 to 10.4 | 5.3 to 5.9 | 5.5 to 7.9 | 3.8 to 3.9 |
| 400,000 clustered | 6.2 to 6.4 | 3.2 to 3.7 | 3.1 to 3.2 | 1.9 to 2.1 |
| 400,000 opaque | 7.4 to 10.4 | 4.4 to 5.2 | 5.1 to 5.5 | 3.5 to 4.0 |

| 400,000 scattered edits, medians | Before | Kept | Fast commit | All fast |
|---|--:|--:|--:|--:|
| The sender's bytes, MB | 6.27 | 6.27 | 11.5 | 11.5 |
| Its processor, s | 15.3 | 7.5 | 4.8 | 4.8 |
| Its peak, MiB | 777 | 725 | 638 | 643 |
| The depot's processor, s | 16.0 | 9.9 | 13.6 | 7.0 |
| Its peak, MiB | 746 | 435 | 707 | 447 |
| Another van learns them, s | 2.49 | 2.35 | 2.51 | 1.94 |
| Its bytes, MB | 6.27 | 6.27 | 6.27 | 11.5 |

A fast commit is level with what was kept, because somebody must still run the model once, and the depot must diff first. It also
costs 1.8 times the bytes between depots. All fast saves the sender a tenth of a second on a crew's day, and 1.7 s on forty days.
But its step is the one that every van reads: 5.2 MB more is 21 s on each link of 2 Mbit/s. So neither pays for measuring links.

`larch-fleet --vans 8 --keys 2000000 --edits 1000 --congestion steady` gave a wire ratio of 0.108 in all three runs before and after,
and worst nights of 1.44 to 1.70 s before and 1.41 to 1.55 after. A step of several commits is encoded as it was.

## What failed

| Try | Result on 400,000 edits |
|---|---|
| Write a change's two trees while the next edits are read (816d9ed) | Clustered: sealing fell from 0.39 to 0.35 s, and decoding rose from 1.29 to 1.43. The cores were busy already |
| Have mimalloc give pages back after 200 or 50 ms, not 1,000 | Scattered, two runs: 65 or 105 MiB less, and 5 or 13% slower |

## What is left

- **A van that is behind gains little.** Its edits have other ranks in the newer mainline, so the depot encodes the step, and the van downloads
  and applies it. With `--behind`, 400,000 scattered edits took 10.0 to 10.7 s, against 10.7 to 11.3 before. The van could move its
  branch and encode that step while it waits, but the work is wasted whenever another commit joins the step. The rivals were not timed on this case.
- **The two ends take turns.** A parcel is named by the hash of all of it, so the depot cannot start decoding while the van encodes.
  Changing that needs a new protocol, and would hide at most a quarter of the time.
- **A crew's day is one block, and so one core** for the model. Smaller blocks [cost bytes](delta-keys-and-blocks.md#the-size-of-a-block).
- **The sender's peak** is the encoder's window of 16 blocks, on top of the store's cache. A smaller window would miss more moved ranges.
