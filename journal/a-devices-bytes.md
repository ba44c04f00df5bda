# A device's bytes

## Problem

Beside 20,000 others, a device's night cost 3.3 to 3.5 times the direct delta of its ranges, beyond 3 KB. The log of one device with many ranges showed why: it sent 16.9 KB, and received 3.6.

- Every call spelt out the device's ranges. That was 3.7 KB, four times.
- Its own edits came back in its delta. In a small area they are a large share of the day.
- Each round has hashes and a cold codec.

## What changed

- **A call names the slice by 16 bytes of a hash.** The server knows the name from the link, or from the pin, which now keeps the ranges. If not, it answers with no bytes and the device spells them out once.
  Remembering them only for the link would have left one copy in each one-off sync. With 300 ranges, that copy was 9.7 KB.
- **Both ends lay the device's merged commits over its slice, and the delta starts there.** This takes each commit's new values and merges nothing, so it cannot differ between releases. The delta corrects the rest.
  A sync that sends a value of 20,000 random bytes now receives 1,334 bytes.

With 40 devices of full size, the median went from 1.93 to 1.07 times direct, and the worst from 9.9 to 1.32. The median's upload, which only the first change touches, went from 3.2 to 2.0 KB.
Its download, which only the second does, went from 4.3 to 3.7 KB.

## What is left

Rounds. Fewer would mean staler saves by day, so they were left alone.

A slice from a van has 30 to 45 KB of proof, even for one range: the plain nodes along both edges, at every level. Most are nearly those of the last proof, or of the device's own edges. Sending them as patches was not tried.

## Widening

On 2 Mbit/s it costs what a clone does. On 20 Mbit/s, with two million keys and a busy machine, it cost 1.25 times the bytes and 1.04 times the writes. We think that more parts chose the fast codec, but did not trace it.

A seed is copied into the van key by key, and is only the tree that the next sync compares with. Hard links would be quicker, but a store can adopt another's files only as it is made.

Two ways to become full with local branches or tags were weighed, and neither was built.

- *Fetch each one's whole mainline.* At two billion keys, one night's difference touches millions of leaves, so a tag of a few days would cost much of a second clone.
- *Let a full van keep slices under them.* That costs no bytes, and is the one to build. But sealing, comparing ledgers and repair on a full van would all have to know of slices.

## What a device cost, before pushes

These figures are of one [device](../docs/reference/devices.md), or a few dozen. [Capacity](../docs/evidence/night.md) has thousands. Records are the reference parcels, links are 2 Mbit/s at 200 ms,
and bytes are counted both ways, with TLS and the handshake. Everything ran on four cores of an overloaded machine, so times are poor.

### One device of 100,000 keys

`python -m benches.devices LARCH MODEL_ROWS SCRATCH 2000000`, one run. A day edits 0.4% of the keys. In SQLite each field has its own column.

| | Larch | Beside it | Aim |
|---|--:|---|---|
| First copy | 3.97 MB, in 17 s | SQLite with `zstd -19`: 6.11 MB | 0.7 of that, in 30 s |
| A day, with 368 edits in its keys | 8.0 KB | pygeodiff with `zstd -19`, and no transport: 21.0 KB | |
| 396 edits, with ten times as many elsewhere as before | 8.4 KB | | No more for each edit |
| 30 days at once | 184 KB | | Under a first copy |
| A day of 394 edits from a van, with its proof | **53 KB** | | About 28 KB |
| An idle minute | 135 B | | 150 B |
| A minute with ten steps that miss its keys | 135 B | | As if idle |

A clone of a million parcels over loopback, on one core, peaks at 173 to 179 MiB in three runs. The aim is 256 MB.

### A night of 40

```sh
larch-fleet --vans 2 --depots 2 --keys 4000000 --edits 7600 --congestion steady \
    --devices 40 --device-homes 1 --joining 4 --join-over 10 --seed 1
```

Areas hold 20,000 to 850,000 keys, in up to 100 ranges. Each device makes 20 edits. [The runner's page](../testing/fleet/README.md#devices) explains the rows.

| | Seed 1 | Seed 2 | Seed 3 | Aim |
|---|--:|--:|--:|--:|
| Over direct: median, worst | 1.07, **1.32** | **1.27**, **1.68** | 1.14, **1.47** | 1.2 |
| The median's bytes up and down, KB | 2.0, 3.7 | 2.0, 4.1 | 2.1, 4.1 | |
| The worst after the last edit, s | 3.2 | 7.6 | 4.7 | 30 |
| The worst first copy, beyond what its bytes need, s | 5.1 | **10.1** | 6.1 | 10 |
| The worst peak memory while served, MB | 59 | 49 | 52 | 256 |

A longer night has more rounds, and each costs a few hundred bytes.

### Widening, measured

`python -m benches.devices LARCH MODEL_ROWS SCRATCH`, one run, with a million keys and no night meanwhile.

| | A clone | `clone --first`, until it is full | Ratio | Aim |
|---|--:|--:|--:|--:|
| Bytes on the link | 39.6 MB | 39.4 MB | 0.99 | 1.15 |
| Bytes written | 123 MB | 145 MB | **1.18** | 1.15 |
