# Shaping links without root

**The problem.** Night time is measured over links of 2 Mbit/s, with round trips up to 600 ms and loss. The
runner has to shape thousands of them, on any Linux machine, with no root. A shaper that flatters would
make every later figure worthless.

| Option | For | Against |
|---|---|---|
| `tc` in network namespaces | The kernel's own TCP | Needs root or user namespaces. The kernel that we had has `tbf` but no `netem`, so no delay or loss |
| TUN devices and a packet carrier | The kernel's TCP, with any delay and loss | The same privileges. 800 vans at 2 Mbit/s are 130,000 data packets a second through user space, plus acknowledgements |
| A TCP relay with a token bucket and a delay | Simple, no root | No slow start and no loss: 3 MB at 600 ms and 1% loss would take about 14 s, where CUBIC takes 39 |
| **A TCP relay that plays TCP's part** | No root; bytes move in 20 ms bursts | It is a model, so it has to be checked |

We built the last as the shaper, and the second as its check (`benches/scripts/compare_with_kernel.py`;
the table is in `testing/fleet/README.md`). The model has a congestion window with slow start, CUBIC's
response to loss and to idleness, resends that block what is behind them, a receive window, and 66 bytes of
headers for each 1,448.

**How close it is.** On 3 MB the CUBIC medians agree within 1% in all four cases, 39.5 s against 39.7 s in the
worst. That last agreement is partly luck, since five runs range from 33 to 55 s in the kernel and from 18 to 55 s in the model.
The largest miss is 100 KB at 600 ms: 3.06 s against 2.63 s. That is 70 segments, exactly three windows of
slow start, and the model takes a fourth round. We did not tune it away. The `steady` model is up to 8% faster than the kernel's BBR.

**What it taught us about Larch.** With 1% loss at 600 ms, CUBIC uses a third of the link and BBR nearly all of it.
No saving of bytes is worth as much as that one socket option.

**Three choices that affect the figures.**

- Headers take time on the link, but are not counted in the wire ratio. They are 4.6% of any transfer, whatever
  the product does, and would put random values at 1.046 before Larch had sent a byte of its own. "What its bytes
  need" includes them, so that 1.00 is reachable.
- The relay's sockets have buffers of 60 ms and a segment size of 1,448. Loopback's default send buffer grows to
  4 MB, which is 17 seconds of the link: an urgent message would queue behind it, and a cut would seem to lose it all.
- A van's radio is shared by links that it dials and links that others dial, possibly from other hosts. Rather than
  have hosts talk, a van that can be dialled has a second relay in front of its server, on its own host. Resends are
  counted only at the end that dialled, so a van's inbound links are undercounted by the loss rate.

## Packets after all

The relays play one well-behaved TCP stream. They could not show what the real one does on a far, lossy link, nor carry UDP, and both became the question when
the tail of the night turned out to be the vans at 600 ms. So the runner has a second kind of link, which needs root.

| Option | Why not, or why |
|---|---|
| `netem` on veth pairs | The kernels that we could run on are built without it |
| Delay between machines, and `tbf` on each | Links within a machine would have none, and nothing could be rehearsed on one machine |
| `tbf` on the replica's own device | It shapes only what is sent, and a local queue pushes back on the socket where a real one drops |
| **A router's namespace for each rate, with `tbf` both ways; the runner adds delay and loss** | Works the same on one machine and on 156 |

For 0.1 with three links, the far vans' links were 0.09 full in the first 10 s and never over 0.85.
Counts come from the routers' devices, after the queues, so a dropped packet is not counted as carried.

A closed link drops packets, and we did not hold early dials back until it opened: a SYN that waited would have taught TCP a round trip of seconds. Vans start 0.8 s before the opening
instead, so that their first repeat falls just after it.

The carrying is not free. In a rehearsal, on the runner's general threads, it took a depot 76 s of processor for 1.1 million packets. On two threads of its own it took 176 s for 8.9 million.
The loads differed, so that is not a clean comparison.
