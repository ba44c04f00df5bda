# Checking the promises from outside

## The problem

The crates' tests and the simulator were written with the code in view, so they share its blind spots. They also run
little of what a user meets together: several processes on one directory, the program's exit codes, real sockets and a
real kernel. The checks in `checks/` were written from the manual alone. [The table](../checks/README.md) says what they cover.

## Record first, judge afterwards

Assertions inside the clients would have been shorter. A record won for three reasons: a breach can be studied and judged
again without reproducing a race, the rules are pure functions that tests can feed with doctored records, and every
rule applies to every scenario. The stale `main` below was caught by a rule in a scenario that was not looking for it.

Each value starts with a unique stamp, and the rest is a hash of that stamp. So a read names the write that it saw, and
the record need not hold the bytes.

| Question | Options | Choice |
|---|---|---|
| Linearizability | A general checker; a sweep that keeps the possible states | The sweep. It needs no dependency, and agrees with brute force on 3,000 random histories. |
| A write with no answer | Drop it; end it at the kill; leave it open for ever | Open for ever, as a killed writer's frame can be synced by the next one. If it was read, it ended before that read. If not, it can only explain a refused swap, and such writes are interchangeable, so a count replaces a set. |
| What a restore may lose | Everything since the copy; nothing | A save is due if any disk that survives acknowledged or showed it. |
| Conflicts under load | Rebuild the commit graph; record what each write replaced | Every shared write is a swap, so the record has what it replaced. The final sides must be exactly the writes that nobody replaced. Recurring values and deletions need a model, which `merges` has. |
| Durability | SIGKILL; a lost page cache | Both. A kill leaves the cache, so it cannot show a missing sync. `power` copies a loop device's image without the cache above it. |

With `fsync` and `fdatasync` replaced by stubs through `LD_PRELOAD`, `power` reported over 300 breaches in 9 seconds, and
none without the stubs. It cannot show a missing sync of a directory, since ext4 commits its whole journal at any sync,
nor torn writes.

`fleet` lets a depot hand its own commits to another before its disk is lost. Nobody else keeps those, and losing them
takes a write-off, which `restores` covers.

## What the first runs found

No run lost an acknowledged save, mixed two saves, or left a head without a node. The breaches were all where two
features meet.

| Scenario | Breach | Cause |
|---|---|---|
| `manual` | A save with `--expect` dropped a side that its caller never saw | A root does not cover conflicts, and a lesser side leaves it unchanged |
| `manual` | Exporting and importing an unedited file settled every conflict | Any write settled one, even a row that repeated the provisional value |
| `restores` | A used invitation admitted a second key after its depot was restored | Only the restored disk knew that it was used |
| `transfers` | 5 of 50 transfers were still being refused after 180 s, one of them 101 times | The sender collected the mainline that it had just announced |
| `fleet` | A depot with a steady writer did not show what vans had synced, for over 12 s at a time | Its branch did not follow mainline while it had fresh saves |
| `fleet` | Saves with no condition failed with `head_moved`, about five times a minute | Seen only once clients were killed every second: a dead writer's unsynced commit |
| `full-disk` | `gc` failed with "collect garbage", and later kept 4.9 MB of deltas that it had been told to drop | Undo, and then deltas, outlasted a full disk |
| `fleet` | The command line's scans and absent keys named no origin | Only a found key printed one |

## Wrong guesses, and checks that changed

- `fleet` showed a sync that succeeded while the depot still lacked the van's saves. The guess was a race between the
  van's `serve` and its `sync`, and a case written for that passed. The origins in the record showed the real cause:
  mainline had the saves, and the depot's branch had not followed it.
- `transfers` first passed although three clones were refused for 100 seconds, because they got through by luck before
  the deadline. It now also fails if one transfer is refused more than three times.
- The first `fleet` killed 12 times in 200 seconds, since replacing a depot took most of the run. Killing a client of
  each replica every second found the `head_moved` breach at once.
- On two busy cores `fleet` used up its time before the first fault, and tested nothing. It now always deals one hand.

Five checks changed after they had failed, each with the same seed and workload:

| Check | Change | Why |
|---|---|---|
| An altered bundle is refused | Takes exit code 8 as well as 4 and 6 | The manual names no code. Nothing may change, as before. |
| A refused swap | "The key is in conflict" counts as a failed condition | It is the documented fix of the first breach. Such a save must never show. |
| The model in `merges` | An imported row that repeats a provisional value is no edit | It follows the fix of the second breach. Every key's sides are still compared exactly. |
| Reads name their origin | For an absent key on the command line, it is read from the error's text, and no root is required | The promise is of an origin, and a missing one still fails. |
| `power` | Waits while its own `umount` is busy | The fault was the harness's. The image is copied before that. |

For speed, the download in `full-disk` is 3.6 MB into 1.5 MB of room, and not 36 MB into 24: encoding it took most of that
scenario's 56 s of CPU. Loops also slow down on machines with under 12 cores. `fleet` and `transfers` run alone: three
scenarios at a time took 167 s on two cores, and this order takes 123 s.

## Were the changed checks as strict?

Each check that changed after a failure was later compared with its original.

| Check | Verdict | Now |
|---|---|---|
| An altered bundle | Looser: code 8 says that the replica is damaged | Restored. The program has given 4 since `36f6c06`. |
| A refused swap | Looser: it excused "in conflict" on any key | Not on registers, which one disk writes. The refusal of a shared key is still not matched to a conflict. |
| The model in `merges` | As strict, for the new rule | Unchanged. It no longer settles a conflict by writing the provisional value. |
| An absent key's origin | Looser, and with no root the command line never swapped on an absent key | Restored. `get` now names root and origin as a scan does. |
| `power` | As strict | Unchanged |
| `tests/repair.rs` | Same assertions, but 23 single bits replaced a run of 3,000 bytes | It gets both. |
| Repair on the command line | Same assertions, narrower fault: it collects first, and so spares the log | Unchanged. The old failure was real: no peer can mend a frame of the log ([Storage](../docs/design/storage.md)). `rot` flips bits in any file. |
| Simulator: `HeadMoved` after a disk fault | The excuse hid a real bug | Removed with that bug in `a7b6c95` |
| Simulator: lapsed invitations | Looser: a lapse needed no cause, and a clock fault excused any refusal | A lapse needs a clock fault or a lost disk. A clock excuses only a lapsed or forgotten invitation. |
| Simulator: `revert` | Narrower: it skipped written-off commits | Restored |
| Simulator: commits behind a written-off one | Looser for branches, as [History](../docs/design/history.md) allows; not for mainlines | Unchanged |
| Simulator: the end of a run | Looser: a save whose sync failed may surface in the quiet, and the fleet then settles again | Unchanged. It must still end settled and quiet. |

The rule for imports changed nothing in the simulator, which imports no files.

## The whole check, on `67317ee`

`python -m checks --seed 21 --seconds 60` ran once, as root, in 308 s on a shared 32-core machine. All nine scenarios
kept every promise, and none was skipped. `fleet` made 94,828 requests through 1,456 kills of clients, and `power` cut
the power 76 times. Cuts cost a sync 1.05 times its bytes, and a clone 1.09 times.
Beside it, `larch-sim --seeds 20000 --threads 10` had no failure, in 126 s.

## Steps of several blocks

No scenario had a step of more than 18,000 edits, so none reached a van that applies blocks as they arrive. `steps` saves
*waves*, each of which replaces 66,000 keys. Ten keys from anywhere in the range then name the wave, and one root must
show one wave wherever it is read. That is cheap enough to do thousands of times. The proxy holds the download at each
fault's place, because faults dealt by the clock would miss the step on a fast machine or a slow one.

Its first runs, on `298f625`, found two breaches of "reads go on" on a full disk. Both need a fourth process on the replica.

| Breach | Account |
|---|---|
| A read fails with exit code 9 | Each process needs a file `run/pins-N`. Three are there already, and there is no room to make a fourth. |
| Reads and `gc` die of SIGBUS | A power cut left `run/pins-3` with its size but no block. On a full disk, a process that takes that file dies. |

The crash showed in one run of three, so `full-disk` now sets up both cases exactly. The first breach had been hidden
by the rule itself, which let a full disk excuse a failed read. It no longer does.

Two failures in those runs were the check's own:

| Failure | Change |
|---|---|
| A van's Python client was refused on `main` | It used `branch("main")`, where the manual says `snapshot("main")`. |
| Faults seemed to cost 2.6 times the bytes | The van used for comparison had written one of the two waves, and so never downloaded it. Another van writes it now. The limit is still 1.4, and the next run gave 1.28. |

## The whole check, on `902b5fc`

Every scenario ran once with `--seed 31 --seconds 120`.
Ten kept every promise, none was skipped, and `larch-sim --seeds 20000` had no failure. **`steps` was breached:** over
six waves the troubled van downloaded 1.440 times the calm one's bytes, and the limit is 1.4. Every other rule held.

To find the cause, the same scenario ran with one fault in each of four waves, of 1.5 MB each.

| Fault | Extra KB in a wave |
|---|---|
| None, or a pause | under 10 |
| A cut, a kill, or a stop and `gc` | under 30 |
| A full disk | 295 once, and under 5 otherwise |
| A power cut | 102 to 475 |
| A power cut after 4 s with nothing arriving | 13 to 37 |
| A kill, a restart, 3 s with nothing arriving, and a power cut | 105 to 777 |

So most of the cost is in power cuts. Pieces were then synced [every 2 s](parcels-and-the-swarm.md), and at 1 MB/s a whole step
arrives in less. In two of four waves the cut cost nearly all that had arrived. The last row suggests that a restarted
van does not sync the pieces that it inherits, so 2 s is not always the bound. Why a full disk once cost 295 KB is not known.
Syncing by bytes as well as by time, and on resuming, seemed likely to close the gap. The limit stayed.

Three more commits of code followed, so all ran once more on `02d84b1`, with `fleet` at `--seconds 45`. All eleven passed,
in 110,970 requests, and so did 20,000 seeds. `steps` gave 1.397 over eight waves. That is no fix: the commits were for other things.

## After the fixes, on `fc51cb9` and `c700dd5`

Four commits went at the cost in `steps`. Pieces are synced every 0.7 s and on resuming (`58b4287`, `fc51cb9`), a download
outlasts a full disk (`3baec1f`), and a large step is no longer replaced by a joined one (`be7db9d`).
Both runs used `--seed 31 --seconds 120`, with `checks/` unchanged since `902b5fc`.

| Scenario | `fc51cb9` | `c700dd5` |
|---|---|---|
| `full-disk` | **breached** | kept |
| `steps` | no verdict | kept: 1.128 times the bytes, over eight waves |
| `fleet`, `transfers`, `power` | no verdict | kept |
| `cuts` | kept: 1.053 for a sync, 1.096 for a clone | kept: 1.075 and 1.134 |
| `failover`, `rot`, `merges`, `restores`, `manual` | kept | kept |
| 20,000 simulator seeds | no failure | no failure |

**The breach.** An HTTP save on a full disk failed with the right kind, `disk`, but said "No space left on device
(os error 28)" and not that the disk is full. A large save is first written to an unnamed temporary file, and that write's
error was passed on as it came. No other rule was broken. Since `2e84e55`, the library words every such error as the store does.
On `c700dd5`, HTTP saves of 5 KB to 2 MB were also tried with 0 to 400 KB of room. Eight of them failed in that temporary
file, and all nine refusals said that the disk is full.

**No verdict.** The processes of the four unfinished scenarios all ended together, 62 s into the first run, and printed
nothing. The cause was not established. `--judge` finds no breach in their partial records, but those lack the final
comparisons, and `steps` had not reached its count of bytes.

So `steps` has given 1.440 and 1.397 before the fixes, and 1.128 in one run after them. The four commits were not
measured apart here.

## Were the tests changed since `6114644` as strict?

No test that existed then was removed or ignored.

| Test | Verdict | Now |
|---|---|---|
| Deltas: `random_blocks` | Looser: two new methods took two fifths of its 3,000 blocks | Restored, beside a round for all five |
| Deltas: the size of a damaged block | Looser: a chain could decode to any size | A chain is held to the sizes that its parts state |
| Deltas: golden blocks | Written again for the new codec, with all the old shapes | Unchanged |
| `damage_is_repaired.rs` | As strict. The flip moved into a child's hash, and `verify` must still name that node | Unchanged |
| `a_newer_disk_format_is_refused_and_left_alone` | As strict: it builds the same 23-byte form | Unchanged. The program also refused a real `head` with format 2 in either copy or both, and wrote nothing. |
| The store's crash tests | Untouched. They count their operations afresh, so they reach the new ones | |
| `rotation_is_spread_and_safe.rs`, which is new | Its tests of the thread for the next log went with that thread | As it was before the thread |
| `reads_match_a_map.rs` | Same cases, with more assertions. Half of the backward steps use the lending form | Unchanged |
| Simulator: the operator | Stricter: it no longer sends vans to a depot | Unchanged |
| Simulator: deadlines | Those for settling and quiet are the same. The scripts' are new, and were never raised | Unchanged |
| Simulator: the workload | Wider: slow machines, unanswered dials and bundles. In a third of seeds, bundles replace some crew work | Unchanged |
| `steps`: `snapshot("main")` | The check was wrong, as [Python](../docs/reference/python.md) shows | Unchanged |
| `steps`: the calm van | The check was wrong. With no fault the two vans now differ by under 1% | Unchanged |

## The whole check, on `4067433` and `37ecd70`

Every scenario ran once on each, side by side, with `--seed 4709 --seconds 120`. None was skipped.

| Scenario | `4067433` | `37ecd70` |
|---|---|---|
| `transfers` | **breached**: 2 of 17 clones never succeeded | kept |
| `steps` | **breached**, by the harness | kept: 1.152 times the bytes, over eight waves |
| `cuts` | kept: 1.096 for a sync, 1.130 for a clone | kept: 1.090 and 1.088 |
| `fleet`, `failover`, `full-disk`, `power`, `rot`, `merges`, `restores`, `manual` | kept | kept |
| 20,000 simulator seeds, from 200,000 | no failure | no failure |

[The manual](../checks/README.md#results) has the counts for `37ecd70`.

**`transfers`: a fault in Larch.** A clone that was killed just after its last commit refused every retry with "there is
already a store", 1,402 times between the two. No data was lost. Since `37ecd70` a finished clone keeps a digest of its
invitation, and succeeds if it is run again with that one.

The second run is little evidence for that fix: the seed does not fix timing, and no retry in its record was quick enough
to have met a finished clone. So 100 small clones were each sent a kill near their end. It stopped 40 before the last
commit and 9 after it, and the rest had exited. All 100 retries succeeded and read the right value. A retry also kept a
later save, and worked after `gc` and beside `serve`. Another invitation was refused and stayed unspent.
A retry calls no depot, so it succeeds on a revoked van too. A clone that an earlier build finished has no digest, and is still refused.

**`steps`: a fault in the harness.** `PYTHONUNBUFFERED=1` was set where the check ran. Unbuffered, Python drops the rest of a
line when a pause interrupts its write, so `python_client.py` sent a scan that was no JSON. Without Larch, a line of 4 MB
that is paused half way arrives cut short with that variable, and whole without it. `f9115da` removes it from the environment of
the harness's children. The check is as strict as it was: no rule, limit, fault or workload changed, the client still
flushes every answer, and a garbled line still fails the run.

## Checking `wait` and watches from outside

The first version of `delivery` had one depot and independent crews, and found nothing: each van was destroyed, and its depot lost
power, as soon as `wait --delivered` returned. Every fault came from asking what the wait meets. On `7ba38de`:

| Meeting | What happened | Outcome |
|---|---|---|
| A split between depots | `--current` took a longer ledger for a larger one, and succeeded in 0.4 s without the second depot's commit | Fixed in `b45b962`, and in the scenario |
| A merge of another crew's branch | `--delivered` succeeded while the commit under the van's own was still uploading | The same |
| A relay with a silent link | `--current` succeeded in 0.1 s, from what the relay had last heard | A stated limit |
| A restored depot | `--delivered` succeeded at once, from the van's own ledger, while the van was sending the work again | A stated limit |
| A reader that dies in the middle of a move | It kept the move's first key. The key changed back, so the resumed watch never named it | The manual now says when a move is whole |

The harness had a fault too. Vans now learn the depots' addresses, so after its first cut the van in `steps` went round the relay that
counts and holds its bytes, and the scenario stalled. A van in `fleet` could leave a partition the same way, and that would have
passed unnoticed. Each depot now gives out an address that leads nowhere.

## Scenarios that pass without reaching the code

Saves began to share a rewrite of the tree, and every scenario still passed. None had reached that code: the harness sent each save with `resolve`,
and such a save shares only the sync. Likewise no run filled a cache of 256 MiB, so hot keys were never kept.

So `crowd`, `hot-keys` and `wipes` each claim a sign, visible from outside, that they got there: two saves that gave back one root, more bytes read than
a cache holds, and a download far smaller than the values' noise. They and `receipts` found no breach. Hot keys, direct reads and pushed pieces leave no such sign
of their own, so for those the scenarios only set up the documented conditions.

## The counts at `a25b0720`

`python -m checks` with Larch at `a25b0720` and its default seed, as root on a busy 32-core machine. It kept every promise in all 28 scenarios,
and nothing was skipped. The table leaves out the single cases.

| Scenario | Requests | Faults, and what they cost |
|---|--:|---|
| `fleet` | 16,154 | 728 kills, 5 partitions, 4 restores, 2 pauses |
| `transfers` | 11,213 | 30 kills, 16 pauses |
| `steps` | 8,411 | 89 kills, and 2 each of cuts, pauses, collections, power cuts and full disks: 1.07 times the bytes |
| `many-vans` | 303 | 20 kills |
| `failover` | 175 | 1 frozen leader |
| `cuts` | 264 | Cuts: 1.05 times the bytes for a sync, and 1.06 for a clone |
| `full-disk` | 3,098 | Full disks, and 1 power cut |
| `power` | 442 | 10 power cuts, 6 kills |
| `crowd` | 3,474 | 5 power cuts, 3 kills, 3 pauses. 872 saves of new keys took 463 rewrites |
| `hot-keys` | 1,790 | |
| `wipes` | 656 | 7 power cuts, 3 cuts. The revert of 6,000 deletions cost 20 KB |
| `rot` | 362 | 51 flips |
| `merges` | 379 | |
| `crews` | 100, beside the steps of its histories | 20 restores |
| `restores` | 112 | 6 restores |
| `delivery` | 108 | 14 vans destroyed, 8 power cuts, 2 kills |
| `receipts` | 46 | 4 silences, 4 restores of the depot, 8 vans destroyed |
| `watches` | 230 | 6 kills |
| `manual` | 385 | |
| `turmoil` | 3,012 | 17 kills, 6 revocations, 3 new keys, 3 restores, 2 replacements, and write-offs |
| `turmoil-by-field` | 2,086 | 17 kills, 4 new keys, 2 restores, 2 revocations, and write-offs |
| `turmoil-of-depots` | 3,068 | 22 kills, 7 new keys, 4 revocations, 4 restores, and write-offs |
| `turmoil-of-machines` | 2,110 | 9 kills, 8 full disks, 6 failed reads, 3 held locks, 2 power cuts |

**`many-vans --vans 300` missed its limit on time** in its one run, at `6bfb7f1`. All 301 replicas ended on one right mainline, through 1,294 kills.
But only 34 vans ended the first night within 180 seconds, and the last took about 270. The second night ended in time. The run had the lowest
priority on that machine, whose load reached 250, and it has not been repeated on an idle one.
These are short runs, and each figure is from one.

## The check of 0.4.0

[The results](../checks/README.md#results) are of `95e3f569`. The first run made 55,374 requests in 279 s, under a load of 300 to 440, and had one breach.

In the case `crowd` of `links`, 200 vans sync at once, and the depot ended with the work of 199. The last van's `sync` had opened its replica, and then ended before it committed, with nothing on standard error.
The van still had both edits, and its `status` said that they were only there.

**The cause is not known.** The case counts a failed sync only if it printed something, so the exit status was not recorded. The kernel logged no fault and no shortage of memory.
A signal from outside would fit, since other jobs on the machine were being ended in that minute, but nothing shows that. Eight more runs of the case, which recorded every exit status, passed.

Two other checks ran on this build:

- A working copy's check-in and a purge by reference, which [the turmoils had found refused](which-turmoils-are-steady.md#each-failure), both succeed.
- In 60 random days, a van or a device mixed good edits into a wipe, and an operator rejected it without looking. Some vans were destroyed first, and some depots restored. `50f324b1` lost a good value on 4 days, and this build on none.

On `50f324b1`, the checks that were written independently of this package also passed: 14 rules over 3,556 writes under faults, 8 scenes of the order of syncs, and 13 single cases.
One of those cases had to be corrected, since it took bundle format 3 for a future one.

## The scripts of old bugs, on 0.4.0

All 454 scripts were run on 5b90f464, and 430 were right.

| Scripts | Result |
|--:|---|
| 1 | A refused purge [named the wrong photo](bugs/C221-files-that-nothing-names-went-to-the-depots.md). That is fixed. The script itself still fails, since it looks for the photo only by commit |
| 2 | They expect older behaviour. `members` now shows last calls, which differ between depots (C12). A moved outline now conflicts with any edit of its lot, and respelling alone still does not (S63) |
| 1 | A van that reaches only vans kept 64 MB for 2 MB of data (C13). Commit 49bbd794 does the same, and the cause is not traced |
| 2 | Open faults of cost: an idle sync grows with the number of photos (N909), and a folder of steps that is full stops deltas (D901) |
| 1 | It counts a refusal as a failure to set up, though it allows one (F644) |
| 9 | They did not reach their test: six retire a depot that is still served, and three use an earlier release's peer |
| 8 | They lacked QGIS, bindfs, psycopg or Python 3.14 |

## A kept side that stopped showing

`turmoil-by-field` with seed 1 broke `own_writes_show` once, on f87ab440. It had passed five runs in a row on the commit before, which differs only in the text of a refused purge. No other rule was broken in that run.
These are the writes that seem to matter, among about fifty to the key `s/00`:

| Time, s | Replica | Saw | Wrote |
|--:|---|---|---|
| 13.98 | van-4 | A and two others | Kept A |
| 14.00 | van-2 | Two others | B |
| 14.27 | van-4 | A | C |
| 14.54 | van-2 | A, B and two others | Kept B |
| 15.38 | depot-2 | A and B | Kept A |
| 21.22 and 22.29 | van-2 | Only C | |

**The resolution was not lost.** The kept disks show that depot-2 had merged van-2's resolution a second before it kept A. So it dropped B knowingly, and mainline had shown B as a side until then.
**The rule was wrong to complain.** A van's branch goes by values. Van-4's pending C had replaced the first A, so van-2 took it to replace the A that depot-2 had kept, and marked the key provisional, as it must.
`own_writes_show` allowed that only when the kept side was the reader's own write, and not when a later choice had replaced that write.

Three replacements were tried, each read by a model that had not written it:

| Replacement | Verdict |
|---|---|
| Follow any later choice | Too loose: it passed a van that hid a write which its own mainline still had |
| Unless a later read of `main` shows the write, with no restore or withdrawal before it | Too loose: 3,363 of one run's 3,611 reads came after a restore, and it passed five doctored records of real runs |
| Only what can bring back that very write discounts a later read of `main`, and checkpoints count as such reads | Kept, once an old undo or deletion no longer excused a hidden write |

That left one gap: a van that hides its write just before the choice reaches it, with no read of `main` in between. So the turmoil now reads `main` straight after each marked read.
A further reader found that it still passed a van which hid a write that had not yet merged. A mainline that shows a value which the write had replaced now gives no excuse.
`checks/tests/test_doctored_turmoils.py` has the records.

## The check of 0.5.0

This ran on a release build of ff9afec4, whose code is that of 0.5.0, while the machine was overloaded by other tests. The checkers are independent of the repository, and [a second reader judged their changes](checks-changed-for-0-5.md).

| Check | Result |
|---|---|
| Records of clients' requests, in four fleets | 10,314 saves and 16,186 reads under 166 faults broke no rule |
| Spot checks | All 14 held. One failed at first, because we had started it with Ctrl-C ignored |
| The judge of land | 2 of 4,000 fresh stories [ended wrong](bugs/L3004-rare-stories-of-splits-lose-land.md#the-count) |
| The judge of taking back | 4 of 4,000 failed, all by one rule. The shrunk example is [a conflict that we hold right](bugs/R3242-the-judge-of-taking-back-fails-some-right-answers.md) |
| The scripts of bugs | 588 of 619 were right |

| The other 31 scripts | Why |
|--:|---|
| 5 | They need QGIS or Python 3.14, so they showed nothing |
| 5 | They join by another address while the recovery key is still beside the depot, which is now refused |
| 10 | They set up with a plain `reject`, which now asks for `--saves` |
| 3 | They follow the old upgrade guide. `checks.mixed_stories` replaces them |
| 2 | C12 and M2112 stop in their set-up |
| 3 | U2148, N2186 and the full folder of steps are open bugs |
| 1 | M2123 measures before a relayed van has heard from the depots |
| 2 | X2159 and X2163 failed while other tests shared their cores. X2159 then passed once, and X2163 failed once and passed once. So depots that are starved of processor can still part |
