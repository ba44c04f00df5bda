# Weighing a night

Every cliff on the wire in 0.1 was a fallback that gave the right answer at 3 to 3,000 times the bytes. The simulator took those paths in tens of thousands of seeds and passed them all,
because nothing asked what they cost. `docs/evidence/night-costs.md` describes the guard that now does.

## Why a second kind of run

The obvious place for the check was the existing seeds. But their crews fight over one to five keys, so a direct delta is a few dozen bytes and a comparison of whole trees
is hardly more: any bound would have been all handshake. Giving them real amounts of data would have slowed the audit that follows every write. So `--nights` has a small world of its own, with thousands of
keys, no failing disks and no audit.

## The yardstick

| Option | Why not, or why |
|---|---|
| A bundle made by the replica | It takes the same route through steps as a link, so a bad choice of base would be in both figures |
| A fixed share of the raw bytes | It is 0.1 for parcels and 0.95 for random values, and moves with the codec |
| **The codec, called on copies of the two versions** | It knows nothing of steps, retention or routes |

The price is time. Most of a seed is spent in the codec, and with 20,000 keys one seed with a wipe and its revert took 131 s on a busy machine, and was reported as hanging. Seeds now have 8,000 keys.

Bytes that a van passes to a neighbour are counted only at the neighbour. Counting both ends would put every good night on a ring at 1.67.

The yardstick is lenient in one place: after a revert it is a delta from the wiped version, though a van that kept the one before needs almost nothing.

## What it found first

Seeds 0 to 39 at 90c4766 all converged. Of 735 vans' nights, 98 cost over 1.5 times direct. The median was 1.23 and the worst 3.9. The traces that we read showed:

- A van back from two nights away sent 58 KB for three commits, where other vans sent 5 KB for one. Most of the costliest nights were of returning vans.
- A van whose depot was killed in mid-download received 54 KB in a night of 33.
- Small steps came both from the depot and from a neighbour.
- A van that had been away for a wipe and its revert received 190 KB, where its whole night needed 76. It had come back before the revert was merged.

None of these is a thousandfold, and all are at a scale where a step is a few kilobytes. They say where to look, and not what a real night would lose.

Once commits were patched against the nearest version that both ends hold, the count fell only to 85.

## Reading every costly night

Our list of causes came from each seed's worst night, and was misleading. Once the guard printed all of them, with the upload apart, about half turned out to be one thing that was not on
the list: edits to records that a wipe had just taken. One that was on it, small steps that came twice, was a route through a forked chain or from an old mainline, and no fault of the sharing of pieces.

| Seeds 0 to 39 | Over 1.5 | Worst |
|---|--:|--:|
| Before (the count moves by about ten with any change of timing) | 85 to 97 | 4.4 |
| Steps that draw on a second version, and waiting out short forks: 6267a84 | 47 | 2.5 |
| No joined step across a loss | 46 | 2.0 |
| Better bases for uploads, and the rest: 5d1c2bc | 41 | 2.0 |

[One way to choose](one-route-to-mainline.md) has the reasons for each. Fresh seeds miss about as often, and have worse nights that the first forty lack, so the guard does not fail by default.
Most of what was left lay under 2, on top of the 1.2 that a van's own day costs in a fleet of five. We left the fleet as small as it was, though a larger one would pass more easily.

## Counting the bytes of each section

We had written that "opening and ending conflicts costs bytes that direct does not count", as if that were the yardstick's fault. Printing each block's size showed otherwise. In seed 28, a step with 442 changed conflicts took 5,950 bytes for its
contents and 9,956 for the conflicts, of which 7,209 were their keys and outlines: every key was spelled, though the van had them all. They now travel as ranks.

| Also found in traces | Bytes | What changed |
|---|--:|---|
| A sweep flipped a bit in every record, and a later one flipped it back. That looked like a restore, so records edited in between were patched against a stale version | 49,664 in a night whose whole upload should take 5,683 | A sample is encoded both ways. Encoding the whole commit both ways would cost a real revert seconds of work for each peer that asks |
| A van wiped and reverted before it called, so no mainline had seen a loss | 6.1 times direct | The commit's own mainline is a source too. That night is now 1.75 |
| A van told the depot of each step that it took, with the depot's own signature | 207 a step | It names the step |

| Over 1.5 times direct, and the worst | Seeds 0 to 39 | 2,000 to 2,039 | 4,000 to 4,039 |
|---|--:|--:|--:|
| 5d1c2bc | 41, 1.99 | 49, 6.12 | not run |
| Keys as ranks, begun pieces kept, rebuilt mainlines | 22, 1.96 | not run | not run |
| And the three above: 9857f2c | 19, 1.95 | 28, 2.36 | 26, 2.80 |

Any change of timing moves the count by several. Five of the 19 are one night of seed 23, which passed in the run before: its wipe is now merged after the crews' days and not before.

The yardstick is unchanged. It is strict in one place that we saw: a van is allowed its two neighbours' work, and in seed 7 it carried four commits. The manual lists what is left. The worst of it, a van that steps across a wipe and then
takes plain steps of 33,519 and 21,553 bytes where others take 14,170 and 9,778, needs a step that draws on the van's own older mainline. That is not built. Nor is a step without a van's own small day:
it would make the van wait for the depot to encode it, in order to save a few kilobytes.

## Other weighings

### Commits

[The table of bad nights](../docs/evidence/night-costs.md) has what uploads and relays cost, on every shape of record. Two more cases are in
`cargo test -p larchdb --test runner commits_cost_one_delta -- --show-output`. These are bytes on the link, TLS handshake included, from one run:

| Case | One delta | On the link |
|---|--:|--:|
| A new depot, seeded from a van, after an import of 50,000 parcels and three days of edits | 93 KB for the days | 176 KB |
| Two more keys for a value of 10 MB that the van has sent | | 1.8 KB |

## What the simulator's nights cost

#### In the simulator

```sh
cargo run --release -p larch-simulator -- --nights --seeds 100    # every night that costs over 1.5
cargo run --release -p larch-simulator -- --nights --replay 18    # one seed's trace, with the bytes on each link
```

A seed picks a [shape of record](../testing/fleet/README.md#workloads) that is not held out, one to three depots, and four to six vans, which may form a ring. The fleet
then works through four days and nights. Half of the fleets keep versions for only a day, which is about what fits on a van at full size.

| What may happen | How |
|---|---|
| Absence | A van works on, but misses one or more nights |
| Stranding | A van reaches only its neighbours, or no van reaches a depot at first |
| Split | A depot loses the other depots, and then its vans |
| One-way partition | A depot hears the others, and is not heard |
| Failover | A depot is killed, and restarts later |
| Short windows | A van is switched off and on, eight times in a row |
| Bulk edit, wipe, revert | A depot or a van edits every record, or deletes half of them and reverts that the next day |
| Collection | Every depot drops all its old versions in mid-night |

A van's bytes are all that it received and all that it sent to depots. What it passes to a neighbour counts at the neighbour. Its direct bytes
are one delta from its mainline to its branch, and one from there to the morning's mainline, with the sides of new conflicts. If a neighbour had
no depot, that neighbour's own delta is added twice, for carrying it in and out. Reports number machines from 0, depots first.

A day is only a few thousand edits, so what each step and commit costs on its own weighs far more here than in a real night.

| Seeds | Vans' nights | Over 1.5 times direct | Median | Worst |
|---|--:|--:|--:|--:|
| 0 to 39, which guided the fixes | 735 | **19** | 1.18 | 1.95 |
| 2,000 to 2,039, of which two did | 715 | **28** | 1.17 | 2.36 |
| 4,000 to 4,039, which are fresh | 759 | **26** | 1.15 | 2.80 |

The runs are of the change that landed as 9857f2c, before its last rebase. All converge. In so small a fleet a good night is already near 1.2, because a van's own day comes back inside the shared steps, and is a fifth of them.
These take a night over:

| What happens | What it costs | Seed and night |
|---|---|---|
| A van returns on the night of a wipe | It takes one step across the wipe, and so lacks the version that later steps draw on. Edits to wiped records come as whole values | 4,028, night 4 |
| Its own bulk edit, or several days of its work, come back | A van asks for a step without them only once they are 256 KB | 24, night 4 |
| A wipe or a bulk edit is merged after the crews' days | It opens hundreds of conflicts, whose bases are sent although the van had them that evening | 23, night 3 |
| A depot is lost, or collects, during an upload | The commit is sent again | 33, night 4; 36, night 1 |
| A van follows a forked chain that holds a wipe | The wipe's many edits make that chain look worth following, and part of it comes twice | 4,019, night 1 |
| A van is the first of a ring to reach a depot | It carries the work of vans beyond its neighbours, for which direct makes no allowance | 7, night 4 |
