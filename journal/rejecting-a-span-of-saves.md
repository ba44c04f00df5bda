# Rejecting a span of saves

## The problem

A rejection withdrew a commit's last write to each key, and so took every earlier save to that key too (R201, R632, R754).
The van kept those saves and guessed which to give back. A scrapped van lost them, and an overwritten save was only tagged.

## The rule

A commit now carries its saves. Under rule 15 a rejection marks a key with `Cut`, and its own change gives the state to keep.
Merging splits the target's write at each cut, and a rejection withdraws only the parts after its own. Merging never reads the saves, so they can be erased one day.

## Options

All but the last were dropped on paper.

| Option | What goes wrong |
|---|---|
| Withdraw the key, and have the depot save the earlier value again | The value gets the depot's name. A revert or an undo of the crew's commit leaves it, and two depots that cut differently make a conflict |
| Shorten the target's write to the kept state | Whoever wrote over the slip after another depot accepted it was never shown the kept value, and so conflicts with it |
| One cut for a commit, among the rule's data | With two different spans, the lower first save need not give the earlier state of a key |
| Withdraw everything from one save on | Good work after the slip is lost, as the manual's note would be |
| Split the write in parts, with the save's number in each mark | Chosen. The existing rules of replacing and withdrawing then apply unchanged |

A key that was added and then wiped is in no change, so the index does not list its commit. The cut brings that commit into the key's window, and a later revert names the key.

## The proposal

The proposal is a heuristic, so it is a pure function whose result the operator sees first. Nothing in merging depends on it.
It has since lost the power to [drop a written value by a guess](a-rejection-drops-only-what-is-named.md).

| Option | What goes wrong |
|---|---|
| From the first deletion to the last | It brings back the morning's deliberate deletion (R632) |
| Hold every other edit of that kind for a second decision | Each rejected import then needs an `accept` for the morning's work |
| Take each save of a wipe whole | A check-in is one save, so an accidental deletion would cost the day's edits. Only its deletions go |
| Runs of like saves, heaviest first, until the rest is within the limit | A wipe that began with a save of 2 keys and went on with 48 lost those 2. Two tests were first changed to 20 keys, which hid that |
| Take every deletion within ten minutes of the wipe | It brings back a record that was deleted on purpose just before |
| Runs, where a deletion also joins if it begins at the key after the one where the last stopped | Built, and replaced by the rule below. A deliberate deletion of a district's very first key, just before its wipe, comes back. That errs towards keeping a record |

The first version weighed only each key's net change. A wrong import of 50 keys that was then wiped, or repaired just before another slip, came back with the rejection and merged unjudged (R1144).
Holding the kept states for a second decision would be better, but review would have to judge part of a key's write. The proposal instead grows until what it leaves passes the policy.

A named span releases only what lies outside the proposal too. Otherwise a mistyped number would let a wipe in.

## Doubt in place of likeness

The runs joined saves that were "alike": within a factor of 4 or 16 in size, with at most one save between, or a last batch after two equal ones. Pieces within a factor of 8 of each other went together.
3,000 seeds of the model from 2,000,000 had 28 failures, of three causes:

| Cause | Fix |
|---|---|
| After a slip of single saves, the crew added a key and corrected it. The correction was "alike", so both saves were lost | The rule below |
| The slip's last overwrite was of a key that the crew had deleted that morning. Larch withdrew it, and the oracle wanted that write of the slip to stay | The oracle was wrong. It now requires that write to go |
| A commit was held only for an earlier date's totals, and the depot signed that hold. The signature outlived the merge of the earlier work, which would have freed it | Such a hold is not signed |

Now only key order joins saves, and any other save that could be part of the same action is a doubt. The factors, the last batch and the rule about saves of equal size are gone.

| Option | Outcome |
|---|---|
| Count a save that only adds keys when looking for a key that is written twice | Not built. It mends those seeds, and leaves every other guess |
| Refuse in every doubt | Not built. `--saves` takes whole saves, so an operator could not reject a check-in's deletions and keep its edits |
| Take small saves after one bulk save for good work | Built. With slips in two batches, 45 of 300 seeds failed, nearly all because the short batch merged |
| In doubt withdraw every deletion that may belong, and refuse to divide overwrites | Chosen. The first keeps the records, and no choice of overwrites keeps every value |

It has two costs. A deliberate deletion straight after a wipe comes back, with a note. A good edit straight after a wrong import makes the operator name the span.

## The model

`testing/model/src/review/spans.rs` makes good saves and a slip, destroys the van, and has two depots accept, reject by range, or reject a proposed or random span. Its oracle reads no commit.

Its first oracle expected the proposal to cover every save of the slip. Seed 52 refuted that: a slip of single saves ended by adding a key, which nothing tells from good work. The oracle now requires such saves to stay.

Seed 58 found a loss in the proposal: after a file was imported several times, a good save was taken for its last batch. A last batch must now directly follow two equal batches of different keys.

## False alarms of the simulator

Three of 300 seeds of `larch-sim --review` failed, both before and after the change to doubts, since the simulator knew only each commit's net writes. [Its oracle now knows cuts](simulator.md#two-oracles-that-were-wrong).

| Seeds | What happens |
|---|---|
| 720000229, 720000234 | A crew saves a key and deletes it before a commit. The rejection rightly brings that save back, and the oracle expects the value from before the commit |
| 720000253 | A wipe finds nearly all of its keys gone, and its commit fails. Sealed with a later wipe, it looks like a deliberate deletion, and stays. The trace does not list saves of wipes, so this is inferred |

## Totals

`voided.rs` read the commits of one step to find deletions that came to nothing. A van lacks those commits, and a depot that accepted first took them in two steps, so replicas disagreed (A901, A903).
A withdrawing commit now says in its ledger entry what it takes from each target's counts, with a checksum of the keys so that equal rejections count once.
Comparing the evening's version with mainline would be exact, but reads the whole night's change and cannot say whose work it was.

## Renumberings

One that has lineage is a save that goes whole. One by `put` and `delete` has none, so Larch withdraws its copies only where they lie in or beside the run.
We first thought that the span made `may_have_copies` needless, and removed it. Copies in another commit then doubled every record without a word, so it is back, in `doubles.rs`.
Withdrawing those copies too was ruled out: they may have merged, and other crews may have edited them.

## Destroying the van

The model destroys the van when its own sync with one depot reports nothing unconfirmed. The other depot gets the saves from that depot alone.
In `turmoil-of-features` a depot is restored in most rounds, and the rules then excuse a delivered save. So `turmoil-of-slips` restores none, and destroys each van before anyone decides on its wipe.
