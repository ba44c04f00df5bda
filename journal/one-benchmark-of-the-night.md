# One benchmark of the night

## The problem

No run had the real day, a real-sized tree and thin links together. The 800-van night of 234 s had a tenth of the edits, on 6 million keys.
`benches/night.py` had the real density, but timed a depot and then a van, over loopback. Neither could show whether a depot merges quickly enough to keep the links busy.

One machine cannot hold 800 full vans. The benchmark must also compare builds that share no protocol or commit format, so it can neither speak the protocol nor keep recorded bytes.

## How 800 crews get to the depot

| Option | Verdict |
|---|---|
| 800 serving vans that share the base by hard links | Not built. Each day rewrites 10,000 paths of the tree, estimated at 100 MB a crew, and each van would start to apply the night |
| Crews as devices | Not built. A device has at most 1,000 ranges, so its edits could not be scattered, and the depot would cut slices that no van asks for |
| A bundle for each crew, applied at the depot on a schedule | Not built. Bundles carry whole values, so it would skip the link and the decoding of patches, which are to be measured |
| **Each crew syncs with a carrier, and is deleted** | Chosen. Carrying another van's commits is an ordinary feature, and the depot pulls them as it would from their authors |

There is one carrier for each depot and path. More would be closer to the real uploads, but a depot sizes its steps by its middle van (`sync/depot/lead.rs`), so carriers must not outnumber the measured vans.
With several depots, raise `--vans` to three for each. The price is that a depot asks one peer for only 192 commits at once (`sync/commits/pull.rs`). At 600 ms that is
at most 320 commits a second, so **with small commits the far carrier can be the limit, and not the depot.** Until that is mended, read such a night's processor time, and treat its seconds as an upper bound.

## Smaller choices

- **Three vans in a ring** are the fewest with three real links each. Every piece must still come down some van's link to the depot, so all nine inbound directions must be full to reach the floor, as in a ring of 800.
- **Vans get their own copy of the base.** Hard links to the depot's files would share its page cache, which holds just the leaves that a van is about to read.
- **`lean` repeats one parcel.** Ten million such records took 148 MiB, against about 770 MB of real parcels. Edits are those of real parcels, so the links carry a real day. The older `short` records are as small, but have fewer leaves, and 3.5 bytes an edit in place of 16.
- **Closed links hold packets.** If they dropped them, a night would include whatever backoff the kernel had reached.
- **The check reads the whole diff and a sample of the rest.** Exporting two billion records is over 400 GB of JSON for each replica.
- **It is a program beside `larch-fleet`,** with the same links and servers. That runner's model gives every crew a process and follows several nights with absences, which carriers do not fit. So `larch-night` has no faults, yards or several hosts yet.

## What the first runs show

[The figures](figures-of-earlier-builds.md#the-whole-night-at-other-sizes) are of 49bbd794, and the full size ran once. Causes below are read from the timelines, and were not traced.

| Share of the day, at full size | 1% | 4% | 13% | 63% | 100% |
|---|--:|--:|--:|--:|--:|
| The depot has it, s | 3 | 4 | 9 | 34 | 49 |
| The last van has it, s | 11 | 25 | 50 | 138 | 213 |
| That share of the links' floor, s | 2 | 7 | 24 | 117 | 186 |

- **A van is 26 s behind its links by the 50th second, and 27 s at the end.** The guess was that a slow merge starves the links. Here the depot was always ahead, so look at how a van takes its first steps.
  But this depot's store was in memory, and it had only 100 commits. One on a disk may still starve them.
- **The loss hardly shrinks with the day:** 21 s at a tenth, and 12 s at a fiftieth. There the van at 600 ms got its first step, of 170 KB, at 10 s, although the depot had merged it at 1 s.
- **The floor is 186 s, where the study of the codec gave 176.** A van downloaded 140 MB, with headers, resends and the acknowledgements of the 95 MB that it sent.
- **GeoJSON takes about twice the processor of parcels,** on the depot and on vans, for 0.7 of the bytes.
- **Twelve nights of age showed no clear cost** in one run.
- **The carriers' three cores were 92% busy at full size,** probably from following mainline. They may have delayed uploads, so try `--carrier-cores 6`.
- **20,000 small commits did not end in about 80 s,** after which the run was stopped. The far carrier's window explains only about 16 s of that. The logs were not kept, so run this first.

Preparing the full size took 1,203 s for the import, on 12 cores, and 420 s for the replicas and 100 crews. Every crew's `clone --seed` checks the whole base, so 800 crews may take most of an hour.

## After the cheaper writer, ticks and batches

49bbd794 and fdb7e827 ran alternately, three times each, on 32 idle cores. The night was a quarter of the day: `larch-night --crews 50 --edits 40000 --keys-per-edit 50 --workload lean --van-limits cores --check-keys 1000000 --night-limit 200`,
so 2 million edits to 100 million keys, which is five times as dense as the real one. It had one depot and three vans, and every check passed.

| | 49bbd794 | fdb7e827 |
|---|---|---|
| The worst van, s. Its bytes need 46 | 62.3, 61.6, 63.3 | 61.4, 61.6, 62.7 |
| The last edit is in mainline, s | 23.8, 21.3, 23.1 | 21.7, 21.4, 21.0 |
| The depot's processor for an edit, µs | 135, 123, 131 | 117, 114, 119 |
| A van's reads for an edit, KB | 1.3 to 1.5 | 1.5 to 1.9 |

**The night is no shorter.** The depot saves a tenth of its processor, and the vans read more, which [a later run](the-night-of-0.4.md#the-reads) put down mostly to the size of the steps. With one depot, sharing the decoding plays no part.
The 15 s over the floor are on the links: a far van loses about 10 s at the start, and links between vans run at about 90%.
