# V4. A large night did not end

This was seen on [the unreleased work](../the-unreleased-work.md), whose sweep and chunked writes are in no release. Whether 0.3 has it too is not settled.

**Open,** with no test yet. On e00f4ed5, `benches/night.py FOLDER depot` printed nothing in 190 s, in two of four runs on 32 idle cores. The folder had 300 million parcels and 120 crews, and 0.2 had prepared it.
The other two runs took 18 and 19 s, after setting up. One of those had `--depot-gib 8`. All four runs of 0.2 ended, as did seven of this build with 4 to 20 crews.

No stack or log was kept. So we do not know whether the depot, one of the crews or the script was waiting.

Three more runs had 120 crews and 120 million parcels, on a busy machine.

| Run | What happened |
|---|---|
| 1 | It stood still in just that way. The crews' copies share the depot's disk, and had filled it. The depot said so, in events that the script used to hide |
| 2 | It was stopped after 55 s with no log, which was less than the third run needed in all |
| 3 | With 24 GB to spare, the day was published after 21 s. Setting up had taken 32 s. The script then waited 14 s for the depot to fall idle, since it was still serving the crews |

So a full disk and that wait are the likeliest causes, and both would be the benchmark's. Neither is shown for the first two runs, whose free space is not known.
If it comes again, run it with `--timeline`, and look at `df` and the depot's `status`. New since 0.3.0 on this path are the sweep, the pacing of steps, and the pass's chunked writes.

`benches/night.py` is in the history, at 49bbd794. [`larch-night --nights 20`](../../docs/evidence/whole-night.md) now repeats a large night. It fails one that does not end, says how far each replica came, and keeps the logs.

## Thirteen small nights

Just before 0.4.0, `larch-night --crews 120 --edits 1000 --keys-per-edit 50 --workload lean --nights 20` ran under `nice`, at a load of 70 to 500 on 32 cores.
Thirteen nights in a row ended and matched the model, in 15 to 47 s each. The run was stopped while it checked the fourteenth, to free the machine.

That has V4's number of crews, but a fiftieth of its keys. `larch-night` kills no server during a night and fills no disk. So it settles neither the cause nor the aim of twenty large nights with those faults.
