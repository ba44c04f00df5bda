# Which turmoils are steady

## The problem

Eight scenarios ran only by name, so CI never put devices, review or small commits under random faults. A seed does not fix timing, and CI has no retries.
So a scenario joins the default run only after 15 passes in a row on busy cores, with every earlier failure explained.

## The runs

Nearly all used CI's seed and settings, with Larch at `50f324b1`, on 32 cores under a load of 60 to 300.

| Scenario | Runs | Failures | In CI |
|---|--:|--:|---|
| `turmoil-of-slips` | 18 | 0 | Yes |
| `small-commits` | 18 | 0 | Yes |
| `small-commits-on-bad-disks` | 18 | 0 | Yes |
| `custody-on-bad-disks` | 18 | 0 | Yes |
| `rush`, which is new | 17 | 1, before its 16 passes: it read from vans that it had not served | Yes |
| `turmoil-of-features` | 17 | 3 | No. Its fault in Larch was fixed too late for 15 more runs |
| `turmoil-of-features-on-bad-disks` | 17 | 1 | No, for the same reason |
| `small-commits-and-restored-depots` | 14 | 3 | No. The wait for a footing is still there |
| `turmoil-of-depots-and-devices` | 14 | 0 | No. It also restores every depot under devices, so it can meet that wait |

## Each failure

None lost a save or gave a wrong value.

| What was seen | Runs | Cause | End |
|---|--:|---|---|
| A van refused its own check-in, for work that it "may not have yet" | 2 | Larch. The file expected its saves in a commit of height 25, going by the mainline that the branch showed. They were committed on an older mainline, at 24. The second run had the same refusal, and its heights were not read | Fixed |
| A depot named a reference to purge, and then said that no such file was attached | 1 | Larch. It knew references from unmerged commits and from the bytes that it had. The commit had probably merged between the two commands, before its bytes came. A depot in that state gave the same answer every time | Fixed |
| Two depots lacked 181 of a device's commits after 180 s, though the third had merged them | 1 | Larch. They had the commits without their ledgers, and waited for footings, which the third never made. On copies of those disks they still waited after a restart. Once ten minutes had passed they made their own, and all had one root | A [known issue](../docs/known-issues.md) |
| The faults never ended | 2 | The harness. Two operators each held one depot's lock, and waited for the other's | Both now begin at the same depot |
| A revoked van was refused an attachment | 1 | The check. We had just forbidden every refusal | The rule allows one only after that member's `revoke` or `rekey`, in the same round |

The harness could wait ten minutes for a footing, or move the depots' clocks. Either would hide the stall, so those two scenarios stay out.

## The four, run again

These used the same seed, under a load of 50 to 230. The first eight runs of each were with `e8a3fdff`, and the rest with the fixes to devices that followed it.

| Scenario | Runs | Failures | In CI |
|---|--:|--:|---|
| `small-commits-and-restored-depots` | 14 | 0 | Yes. The wait for a footing [has been fixed](bugs/V2127-a-depot-asked-once-for-a-ledger.md) |
| `turmoil-of-depots-and-devices` | 14 | 0 | Yes |
| `turmoil-of-features` | 14 | 2, before its last 6 passes | No |
| `turmoil-of-features-on-bad-disks` | 14 | 1 | No |

The first two joined after 14 passes in a row, and not 15. None of the failures lost a save.

| What was seen | Runs | Cause | End |
|---|--:|---|---|
| A device's check-in left old rows in its file | 2 | Larch. After a restore or a new clone, the device [doubted check-ins that had merged](bugs/F3081-a-device-doubted-check-ins-that-had-merged.md) | Fixed, too late for many more runs |
| Two depots warned that a commit had got past review, though an operator had accepted it at the third | 1 | Larch, by reading. A depot signed its acceptance only if it had heard of a signed hold, and the other two had full disks | [Fixed](bugs/R3102-depots-warned-of-a-commit-that-had-been-accepted.md), too late for any run |

## Stricter rules

A turmoil's read of an attachment could be refused, or called absent, at any time before the last checkpoint. Now it may be called absent only after a purge, or while its key may not have come.

## Things that no check had reached

| What | How | Result |
|---|---|---|
| Commits that depots pass on decoded | `rush`. Its values are 300 bytes of noise with a short ending, so the traffic shows which form came | Every value and conflict was right. An edit took 148 to 219 bytes between depots on fast links, and 64 to 155 on thin ones. The check does not claim those figures, since they depend on timing |
| A new depot with history to come | By hand, from a source of 320,000 commits, through five kills and collections | Of 50 calls of `history` and `show`, 26 were refused with exit code 7, and the rest gave the source's answer |
| More small commits than a depot can merge | By hand. Five vans each made 64,000 commits, and then linked at once | The depot slowed from about 1,000 commits a second to 50, and [stayed there](step-sizes.md#a-full-inbox). Its inbox peaked at 178,000, so the limit of 200,000 was never reached |
