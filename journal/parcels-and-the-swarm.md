# Parcels and the swarm

**The problem.** A van's night is the download of about 170 MB, in parcels of 1 KB to 8 MB, over 2 Mbit/s links
with round trips of 50 to 600 ms. With a link to each of three peers it should take 0.4 of the time on one. A cut
should cost one piece, and everything but the data should cost under 1%.

Most figures here are simulated: production code and real TLS in paused time, over pipes that model rate, delay,
slow start and the stall after a lost packet. Vans form a ring, and each also has a link to the depot. *Time* is the
worst van's, over the time that the parcels' bytes need on one link. *Download* and *upload* are the worst van's, over
those bytes. `cargo run --release -p larch-transfer --example parcel_nights` printed this table in 0.1, for 170 MB and 5 vans:

| Links | Round trip, ms | Time: no loss, 1% | Download | Upload: no loss, 1% |
|---|---|---|---|---|
| One | 50 | 1.003, 1.003 | 1.003 | 0.002, 0.002 |
| One | 600 | 1.006, 1.010 | 1.003 | 0.002, 0.002 |
| Three | 50 | 0.342, 0.342 | 1.004 | 0.67, 0.67 |
| Three | 600 | 0.346, 0.371 | 1.004 | 0.67, 0.68 |
| One shared radio | 50 | 1.003, 1.003 | 1.003 | 0.008, 0.008 |
| One shared radio | 600 | 1.007, 1.010 | 1.004 | 0.013, 0.032 |

The limit for three links is 0.333. When vans relay at all is the subject of `when-to-relay.md`.

## The manifest is pieces too

A flat list of hashes would be one message that cannot be resumed: 10 MB, or 40 s, for a parcel of 10 GB. A proof
with each piece would cost 256 bytes a piece in an 8 MB parcel, 0.8%. So hashes form a tree with 1,000 children to a
node, and its nodes are fetched, checked, resumed and relayed like any other piece, for 0.1%. A parcel under 32,000
bytes has no manifest. The root and the first pieces are asked for together, so the manifest costs no round trip.

A partial file has no record of what it holds. Opening it hashes it, so no resume point can run ahead of its data.
Syncing pieces bounds what a power loss costs, and is not needed for correctness. We first synced every 2 s, and the check of
promises then found power cuts costing 100 to 475 KB each, more than a block. Every 150 ms meant a sync for each piece, which a test forbids. It is now every 0.7 s, and the folder is synced only once.

| Piece, bytes | All overhead, one link | Download, three links |
|---|---|---|
| 16,000 | 0.81% | 1.0068 |
| **32,000** | 0.49% | 1.0045 |
| 64,000 | 0.34% | 1.0031 |

Time was within 0.005 for all three. The largest would save 0.15% and double the worst cost of a cut.

## Which piece to ask for, and how many

These are nights of 40 MB and 6 vans with three links. Each rival changes one thing in the first row. They are in
commit 5b89cbb, behind `LARCH_RIVAL`. Losses stalled for one round trip then; the model is harsher now.

| Design | 50 ms | 600 ms | 600 ms, 1% loss |
|---|---|---|---|
| Shares by salt, measured window, horizon of 128 pieces | 0.346 | 0.378 | 0.451 |
| Every van asks in order | 1.003 | 1.016 | 1.025 |
| At random, among pieces that no neighbour has | 0.348 | 0.443 | 0.519 |
| Horizon of 32 pieces | 0.402 | 0.572 | 0.844 |
| Horizon of 256 pieces | 0.345 | 0.367 | 0.401 |
| No preference for pieces that only one van has | 0.345 | 0.377 | 0.450 |
| A fixed window of 4 pieces | 0.345 | 0.559 | 0.832 |
| A fixed window of 32 pieces | 0.401 | 0.471 | 0.511 |

- **In order, there is nothing to trade.** Random choice mends that at 50 ms, but at 600 ms neighbours ask the depot
  for the same piece before they hear of each other's. So each van announces one salt, and a piece is the share of
  the neighbour whose salt scores highest with it. A van that runs out takes others' shares from the far end.
- **The horizon** is how far past the first missing piece a van may choose. A far one delays early parcels, and so
  their applying. It is now 24 windows, between 96 and 320 pieces.
- **Rarest first gained nothing** with two neighbours, against our guess, and was removed.
- **A deep window is slow too,** which we had not expected. The window is the peak rate times 1.25 round trips, plus
  0.3 s, plus room for the stalls that the link has shown. It uses the peak because a window that is too small
  lowers the measured rate, which would shrink it again.

A piece is asked of a second peer only once it is 8 times later than that peer's usual answer, or 3 times if that
peer is idle (and, since `three-long-links.md`, later than a lost packet explains). With a neighbour that stalls, crawls at 20 kbit/s or alters pieces, a 16 s download stays under 19 s.

## Real nights

Real processes under `larch-fleet`, on a shared 32-core machine at a load of 30 to 60, one run each:
`--workload opaque --keys 600000 --vans 10 --edits 10000 --congestion steady`. That day is 17% of the keys, far
denser than a real one, and was chosen to move 17 MB a van with little CPU. Seconds are the worst van's, from the
links opening to its event for the final mainline.

| Round trip, loss | First mainline at the depot | One link | Three links | Ratio | One radio |
|---|---|---|---|---|---|
| 50 ms, none | 8 | 82.9 | 36.7 | 0.44 | 82.2 |
| 50 ms, 1% | 8 | 83.5 | 35.3 | 0.42 | 83.2 |
| 600 ms, none | 12 | 88.1 | 45.3 | 0.51 | 89.6 |
| 600 ms, 1% | 12 | 92.8 | 55.2 to 56.2 (3 runs) | 0.60 | 91.8 |

**At this size the target of 0.4 is missed.** The first 8 to 12 s go on the crews' uploads, which three links do not
shorten. From the first mainline on, the ratios are 0.38, 0.36, 0.44 and 0.54, and at 600 ms about 6 s of that is slow
start, first on the depot's link and then on the vans'. Both costs are fixed, and the full night is ten times as
long, but only the simulation has run that. Before the window allowed for stalls in both directions, the last row's
three links took 62.9 s.

Over loopback, with TLS and a real disk, one 1 GB parcel moves at 250 to 280 MB/s. A server that sent 8 MB to each of
300 unshaped clients at once peaked at 46 to 48 MB, because it reads each piece only when the link has room for it.

## Records that start small

Once the start of a piece was kept through a cut, a cut still lost the TLS record that was arriving. With links cut at two fifths of a day's commit, a hop cost up to 2.24 times one delta, and 1.83 from the van.
A link's records now start at 2 KB, and are at most an eighth of what it has carried. That costs about 500 bytes once for each link, by arithmetic, and brought the van's hop to at most 1.12.

## Simulated downloads

### Shared downloads

These downloads are simulated, with the real code and TLS over modelled links of 2 Mbit/s, so they do not depend on the machine.
The model has no BBR, and gives no count of packets, and its links share a radio evenly at once, which real ones do not.
Each row is a run of `cargo run --release -p larch-transfer --example parcel_nights -- NIGHT`. [The night](../docs/evidence/night.md) has figures from real processes.

| Case | `NIGHT` | Worst van, s | The bytes need, s |
|---|---|--:|--:|
| Three links, 50 ms | `three,12,90,2,50,0,0,7` | 125 | 120 |
| Three links, 600 ms, 1% loss | `three,12,90,2,600,0.01,0,7` | 132 | 120 |
| A yard of 25, with 100 Mbit/s between them | `yard,25,30,2,50,0,0,7` | 7 | 5 |

| One van of 12 is cut off for 30 s | `NIGHT` | It loses, s | Its neighbours | The next two |
|---|---|--:|--:|--:|
| 50 ms | `three,12,90,2,50,0,30,7` | 27 | 18 | 7 |
| 600 ms, 1% loss | `three,12,90,2,600,0.01,30,7` | 29 | 15 | 9 |

| One radio, a first night of 20 MB | `NIGHT` | Worst van's upload, over its download |
|---|---|--:|
| 50 ms | `radio,6,20,2,50,0,0,7` | 0.02 |
| 600 ms | `radio,6,20,2,600,0,0,7` | 0.04 |
| 600 ms, 1% loss | `radio,6,20,2,600,0.01,0,7` | 0.11 |
| The same, for 170 MB | `radio,6,170,2,600,0.01,0,7` | 0.03 |

On the kernel's TCP at 600 ms with 1% loss, a short first night costs more. The median van on one radio uploaded 8.8 MB, against 4.9 with no neighbours, for a download of 18 MB
(`larch-fleet --kernel-links --one-radio --van-links 2 --paths 600:1 --vans 4 --depots 1 --keys 300000 --edits 25000 --workload opaque`, one run each on a busy machine).

A download that is cut every 200 KB, and restarted each time, receives and sends 1.07 times its size, from 0.25 Mbit/s to 10 Gbit/s
(`cargo test -p larch-transfer --test parcels cuts -- --nocapture`). That leaves out bytes that never arrived.
