# TCP or QUIC

**The problem.** In a night of 800 vans, the slowest were those at 600 ms with 1% loss each way, whose links were about 0.8 full. TCP with
BBR is as far as a socket option goes. QUIC would let us write the congestion controller, and keep a link when a van's address changes.

**The rivals** carry the same frames and keys. All are in commit 1d33169, with the script `crates/net/examples/transports/compare.py`.

- One TCP connection with the kernel's BBR, as in the product.
- Four such connections. They were independent here, so a product would still have to spread one link over them.
- quinn with its own BBR.
- quinn with our controller. It heeds a loss only while a queue stands on the path, or when losses are too many to be a radio's. It then
  falls to what the path delivers, and no further. Both QUIC rivals start TCP a quarter of a second later, in case UDP is blocked.

**Method.** Three network namespaces: a server, a router with `tbf` and 100 ms of queue, and a van. Two processes carried packets between TUN devices
with the delay and the loss, on Linux 7.3. The van keeps 256 calls open for pieces of 32,000 bytes, for 60 s. A figure is the bytes delivered in order,
over the link's rate, from the first SYN: headers leave at most 0.96. It is the median of three seeds, with the worst run where that is 0.05 lower. Loss is each way.
Events come at 20 s, and their rows count from then. After a slash is the share of another program's download. The machine was
busy with other work, so the processes ran at raised priority. This is a bare download, and no night was run on QUIC.

| Link | TCP | Four TCP | QUIC, quinn's BBR | QUIC, ours |
|---|--:|--:|--:|--:|
| 0.25 Mbit/s, 50 ms | 0.96 | 0.96 | 0.93 | 0.95 |
| 0.25 Mbit/s, 600 ms, 1% | 0.86 | 0.91 | 0.85 | 0.83 (worst 0.78) |
| 2 Mbit/s, 50 ms | 0.95 | 0.96 | 0.94 | 0.95 |
| 2 Mbit/s, 200 ms, 0.5% | 0.91 | 0.93 | 0.92 (worst 0.77) | 0.95 |
| 2 Mbit/s, 600 ms, 1% | 0.79 | 0.85 | 0.79 | 0.90 |
| 2 Mbit/s, 600 ms, 5% | 0.73 | 0.80 | 0.80 (worst 0.75) | 0.76 |
| 2 Mbit/s, 600 ms, 1%, both ways | 0.77 (worst 0.61) | 0.81 | 0.61 | 0.83 |
| 2 Mbit/s, 200 ms, 0.5%, 1 s of queue | 0.92 | 0.93 | 0.86 | 0.95 |
| 20 Mbit/s, 600 ms, 1% | 0.46 | 0.79 | 0.62 | 0.84 |
| 100 Mbit/s, 50 ms | 0.94 | 0.94 | 0.85 (worst 0.76) | 0.95 |
| 100 Mbit/s, 200 ms, 0.5% | 0.51 | 0.89 | 0.59 | 0.76 |
| 2 Mbit/s, 50 ms, beside CUBIC | 0.75 / 0.21 | 0.94 / 0.03 | 0.89 / 0.05 | 0.63 / 0.33 |
| 2 Mbit/s, 600 ms, beside CUBIC | 0.84 / 0.05 | 0.88 / 0.01 | 0.88 / 0.02 | 0.82 / 0.13 |
| 2 Mbit/s, 50 ms, beside CUBIC, 1 s of queue | 0.43 (worst 0.31) / 0.53 | 0.57 / 0.40 | 0.31 (worst 0.22) / 0.65 | 0.33 / 0.63 |
| 2 Mbit/s, 200 ms, 0.5%, beside BBR | 0.57 (worst 0.49) / 0.36 | 0.81 / 0.14 | 0.75 (worst 0.58) / 0.21 | 0.20 / 0.73 |
| 2 Mbit/s, 600 ms, 1%, slows to a quarter | 0.93 (worst 0.88) | 0.97 | 1.18 | 0.92 (worst 0.87) |
| 2 Mbit/s, 600 ms, 1%, UDP blocked | 0.79 | 0.86 | 0.79 | 0.79 |
| 2 Mbit/s, 600 ms, 1%, the van's address changes | 0.73 | 0.83 | 0.86 | 0.84 (worst 0.79) |

The figure over 1 is not speed: bytes that had arrived behind a lost packet before the link slowed were delivered after it.

At 2 Mbit/s, 600 ms and 1%:

| | TCP | Four TCP | QUIC, quinn's BBR | QUIC, ours |
|---|--:|--:|--:|--:|
| Share in the first 10 s | 0.49 | 0.56 | 0.48 | 0.55 |
| A small call beside the download, s | 1.4 | 2.7 | 4.9 | 1.8 |
| The sender's CPU seconds | 0.1 | 0.1 | 1.1 | 0.8 |
| The same at 100 Mbit/s, 50 ms | 2.0 | 2.9 | 7.0 | 7.6 |

**QUIC with our controller fills the link that matters best,** by 0.90 to 0.79, and leaves more to a CUBIC download than TCP does. Four connections get half of
that gain, but take nearly all of a shared link and double the wait of a small call. quinn's own BBR gains nothing there.

**TCP stayed in the product.** At the time that was a judgement of risk, and not of speed.

- Our controller gives way too far. Beside a BBR download it keeps a fifth of the link, and much of the web uses BBR. It is also behind at 0.25 Mbit/s with loss.
- The sender spends about eight times the CPU. That is 1.3 cores for a depot with 100 vans.
- The fleet runner and the promise check shape, cut and count links with TCP relays. With QUIC as the default they would test only the fallback.
- The rival lacks what a product needs: bounds on strangers' handshakes, and last words that outlive the process. A killed depot's kernel also resets
  TCP at once, where QUIC would leave its vans to time out.

If the gain carries over to a night, it is about 12% of the slowest vans' download. To get it, first give the runner UDP links, and then mend the controller's sharing.

**What TCP took from the comparison.** After a change of address it carried 0.42, because a link hung for 15 s before it was called silent. The
dialler now checks each second that its address still exists, which gives the figure in the table. An address that changes only in a carrier's NAT is not noticed
in this way, and we did not test it.

**Wrong guesses.**

- The first QUIC rival carried 0.66 at 600 ms and 1%, below TCP, and we suspected the controller. But we had kept quinn's send window small, so that
  urgent frames could overtake bulk, and that window counts everything behind a lost packet in its stream. A stream for each record mended that. In the same change the
  controller began to judge a queue by a round's quickest packet, and the two together gave 0.90.
- We thought that TCP was held back by its receive window while it repaired a loss. A fixed buffer of 4 MB gave 0.80 against 0.78, and nothing at 20 or 100 Mbit/s.
  Its rate dips about every 11 s, which fits BBR emptying the path to measure the round trip; at 600 ms that is nearly a tenth of the time. We did not confirm it.
- A controller that never adds more than a short queue kept 0.08 of a link beside CUBIC with a deep buffer. Joining a queue that someone else has made raised that to 0.33.

## TCP again, with a governor

The dip every 11 s was indeed BBR timing the path, and a program can spare it that (`far-links.md`). These are the same script and cases, with the
crate as it was just after e79643d. The other columns are from above, so they were run on another occasion.

| Link | TCP before | **TCP, governed** | QUIC, ours |
|---|--:|--:|--:|
| 0.25 Mbit/s, 50 ms | 0.96 | 0.96 | 0.95 |
| 0.25 Mbit/s, 600 ms, 1% | 0.86 | 0.90 | 0.83 |
| 2 Mbit/s, 50 ms | 0.95 | 0.95 | 0.95 |
| 2 Mbit/s, 200 ms, 0.5% | 0.91 | 0.94 | 0.95 |
| 2 Mbit/s, 600 ms, 1% | 0.79 | 0.88 | 0.90 |
| 2 Mbit/s, 600 ms, 5% | 0.73 | 0.80 (worst 0.70) | 0.76 |
| 2 Mbit/s, 600 ms, 1%, both ways | 0.77 | 0.83 (worst 0.77) | 0.83 |
| 2 Mbit/s, 200 ms, 0.5%, 1 s of queue | 0.92 | 0.94 | 0.95 |
| 20 Mbit/s, 600 ms, 1% | 0.46 | 0.65 | 0.84 |
| 100 Mbit/s, 50 ms | 0.94 | 0.93 | 0.95 |
| 100 Mbit/s, 200 ms, 0.5% | 0.51 | 0.53 | 0.76 |
| 2 Mbit/s, 50 ms, beside CUBIC | 0.75 / 0.21 | 0.79 / 0.16 | 0.63 / 0.33 |
| 2 Mbit/s, 600 ms, beside CUBIC | 0.84 / 0.05 | 0.95 / 0.02 | 0.82 / 0.13 |
| 2 Mbit/s, 50 ms, beside CUBIC, 1 s of queue | 0.43 / 0.53 | 0.47 / 0.50 | 0.33 / 0.63 |
| 2 Mbit/s, 200 ms, 0.5%, beside BBR | 0.57 / 0.36 | 0.57 / 0.38 | 0.20 / 0.73 |
| 2 Mbit/s, 600 ms, 1%, slows to a quarter | 0.93 | 0.97 | 0.92 |
| 2 Mbit/s, 600 ms, 1%, UDP blocked | 0.79 | 0.88 | 0.79 |
| 2 Mbit/s, 600 ms, 1%, the van's address changes | 0.73 | 0.84 (worst 0.78) | 0.84 |

**TCP is now the better overall.** On a van's links it is within 0.02 of QUIC or ahead, shares with BBR as before, and takes an eighth of the processor. QUIC is still well ahead on
fast links that are long and lossy. On a long path with a short queue, a CUBIC download beside ours got little before and gets less now. `--link-rate` leaves it room.
