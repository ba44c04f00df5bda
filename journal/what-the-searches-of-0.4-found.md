# What the searches of 0.4 found

[Searches](../docs/evidence/searches.md) has the counts. They had at most eight cores of a busy machine for 95 minutes, and so reached half of their aims. Replay a history with `larch-model --from SEED --seeds 1`, which also shortens it.

## The crew model

| Seeds | Report | What is known |
|---|---|---|
| 900021210 | A van's conflict lacks the deletion | The van was restored from an image, and then merged a local branch. With that check off, mainline ends with all three sides. Open, with a test that is expected to fail |
| 900049213 | A branch dropped a commit | Van 2 had merged two of van 1's commits. A depot wrote off the later one, and van 2 then stopped showing the earlier. With that check off, the value reaches mainline at van 1's next sync. We did not try it with van 1 gone. Open |
| 900021860 | A needless third side | It needs no copy. The crew deleted its new record, and saved the deletion again. Without the second save the side is not there. Open, with a test that is expected to fail |
| 900033861, 900046224 | A needless conflict | A van and its raw copy both undo a resolution, and the copy resolves again. The side that it replaced returns. Shortened, but not traced in the code |
| 900045730 | A needless side that deletes | A van is restored from an image, merging by field is switched off, and a depot reverts. Shortened, but not traced |
| 900024111 | A depot refuses a date | It ran beside its copy, and took several of its own steps to lie in one gap |
| 900034136, 900037441, 900044999 | The same | Two have a copy of the depot, and one a restored backup. Shortened, but not traced |
| 900012817 | `undo` refuses | A false alarm. A copy had delivered a merge that the van had undone, and the model still counted that merge as the van's own |

The older seed 730001092 also refused a date. Each step of a twin looks to the depot like one that it has lost, so one gap began where the last ended. The oracle had required a second between gaps. It now allows a refusal where the copy really took the next step.

## Review

All four came with [the new rule for `reject`](a-rejection-drops-only-what-is-named.md).

| Seeds | Report | What is known |
|---|---|---|
| 920009387, 920009437, 920009847 | A later commit lost a write that was no deletion | False alarms of a new check. The write was a revert that changed nothing, and so had no value |
| 920010361 | Decisions never end | One rejection covered two commits, so they merge only together. The second is still held for a value. `reject` of the first now leaves that value alone, and so does nothing. `accept` and `reject FIRST..LAST` both end it. Open: the answer should name the commit to decide |

## The simulator

| Seeds | Report | What is known |
|---|---|---|
| 930000003 | A hang | A false alarm. The watchdog goes by the real clock, and the process had 4% of a core. The seed passes alone. The other 46 seeds of its batch were not run |
| 930003393, 930003518 | The fleet does not go quiet | False alarms, it seems. Both have megabytes of values and links of 20 kB/s. In the second, vans are still taking second copies, and are quiet after four minutes. The first plays differently on later builds, so its cause is inferred. The check excuses that only with a lone depot, and is unchanged |

With [its new oracle](simulator.md#two-oracles-that-were-wrong), `--review` played 1,000 seeds from 720000000. Two reported a refusal of `reject`. In both, the crew had saved a key of a rejected wipe again, so the refusal kept a value. The simulator's operator now accepts such a commit.

`--attachments` passed its first 60 seeds. No fault was put into Larch to see that its check fails.

The stall after depots revoke each other, once seen in seed 1004, did not come again. That seed has no thief on 50f324b1. In 434 of the 5,254 seeds a thief revoked a depot, and no such fleet stalled.
