# The checks that changed with the fixes

An oracle is never loosened to pass, so a model that had not seen these changes judged each against e7d3cb9. The turmoil rules are new
to `checks/`, and were judged against the outside check that they came from. Verdicts are by reading, unless a run is named.
The replacements in the first table have had no second reader.

## Looser, and made strict again

| Check | What it could hide | Now |
|---|---|---|
| Simulator: a save to a provisional key, and any pick or import on a branch that had one, was unpredicted | A lost or wrong write | They are predicted. A restating commit may join only a value that was asked for and shown, and some pending commit must hold that value |
| Simulator: an image's correcting commits were unpredicted, on the word of their message | Withdrawing writes and joining none | The joins must be of the stale commit's values, the withdrawal of the same keys, and the author must have another commit of that height |
| Crew model: a depot could refuse a revert while it had any unsealed save | A wrong refusal | After a refusal the saves are committed, and the commit must then be taken back already |
| `own_writes_show`, after a depot's restore and a write-off | An own write that is in neither branch nor tag | Each checkpoint reads the `before-write-off` tags, and one must account for the write, also for a read of `main` |
| Crew model: on a key that had ever been written whole, a side could have any value in a disputed field | A replaced or invented field in a side | Only the field that the side's own whole write had, and only if no edit of fields is party to a dispute. Whole writes name no rule, so the product cannot do better |
| Crew model: an edit of a guessed record could write any field that a withdrawn write wrote | A needless dispute | Only a field that mainline has otherwise, or for which the writes in hand may leave another value. Where the oracle has not read that mainline, as in the joins of a copy's merge, any field |
| Crew model: three scripted histories gained `merge main` | What they end with when the branch waits | Each is played both ways, with an exact end for each |
| Histories of marked commits could differ between depots | Any wrong value in such a row | They may not differ: the product changed ([S31](bugs/S31-depots-tell-different-histories.md)) |
| Simulator, `--custody`: after a bundle, as many commits could be missing as were reported stuck | Any commit that a bundle dropped, while another waited | Only a bulk load may be missing, only if the recipient did not have the mainline that it needs, and it must be reported |
| A replica that had ever been restored could replace its token any number of times | A token that lapses with no cause | One change for each restore, counted from the token on the restored disk |
| An unreadable parcel was excused in any run with a failed read | Damage before the fault | Only after the first such fault |
| The harness took a restored replica's new token, and did not ask that the old one was void | An old token that works again | After any restore but an image, a request with the old token must get 401 |
| Simulator: any depot that had lost a disk could hold peers off, and its operator confirmed whatever reported `unconfirmed` | A needless hold | Only a depot that was restored from copied files may, and the operator confirms only that one, as the manual's last step. The crew model takes the same step |
| Model of thefts: on a new disk a stolen depot, or a van when no honest one was awaited, could get in; the operator confirmed whatever asked | A break-in after a restore | No thief is excused. Each hold is predicted, one kind from the records' own files, and every link must agree with that |
| Simulator: a revoked maker's bundle could change a depot's mainline and inbox, and promise 106 said so | A refused bundle that merges | It may not, and the promise has its old words: the product changed ([T24](bugs/T24-a-revoked-carrier-drops-others-commits.md)) |
| `a_lost_stamp_costs_no_square` delivered by bundle alone, and no test resumed crews' stamps while a commit waited | A cost that grows with a link's steps; a stamp that expires early | It delivers both ways and allows no rebuild at all, and the check is back: the product changed ([A48](bugs/A48-a-lost-stamp-is-slow-after-a-sync.md)) |

Seeds seldom reach the first two (19 and 4 times in 3,000), so each has a script. With restating taken out of the product, and with
the image's joins taken out, those scripts fail.

The floor of `wherever_rot_strikes_every_key_that_it_costs_is_named`, a loss in several ranges, had been dropped for single wrong bytes, which are now corrected. It applies to every run again.
Those runs gained 30 rounds of three unreadable bytes, and a round with only single wrong bytes may now lose nothing.

Five tests of the store count syncs. A commit now takes two ([D32](bugs/D32-rot-after-a-power-cut-looked-torn.md)), so four expect exactly twice as many, and a save that ends a log may take six in place of four.

## Still looser

| Check | What it allows | Why it stays |
|---|---|---|
| A twin's original may seal joins, once the twin has merged a commit that both had only on a local branch | A needless side, and no loss | The original cannot tell which of the two is the copy. Until that merge it is held to plain saves |
| Crew model: the same, in the one step in which that commit arrives | Saves that are sealed plainly or as joins. The commit's message says which, and they are then judged as that | The order of sealing and arrival within a sync is not fixed. Undo is not required of a branch that has sealed joins, as on any copy |
| Crew model: an edit of a guess may write a field that a withdrawn write wrote, if the writes in hand may leave another value there, or none of its object | A needless dispute in that field | The oracle has bounds and works out no merge. `e7d3cb9` wrote no such field, and lost the save |
| Crew model: a reverted creation that is also written off need not stay for the edit on top of it | A field that it had replaced comes back until it turns up | The depot does not have it. The same was always allowed where it is not reverted |
| Crew model: a field that a written-off creation merely lacked is no side against a removal that was shown so | A missing conflict in which the creation has no value left | There is nothing to choose. Two histories pin the ends |
| Crew model: beside a side that lacks `site`, the other sides may have any value in its fields | A replaced field in such a side | The edit's side needs the rest of its object. `e7d3cb9` had no such records, and did not judge disputed fields at all |
| Crew model: an unedited row of JSON Lines, in a file with no stamp, may join the guess that it repeats | A needless side if the guess was wrong | Such rows are plain saves, and the oracle requires each as one |
| Crew model: a van may refuse a save of a guess if it lacks a withdrawn write to that key | A wrong refusal, which must change nothing | The manual allows it |
| `own_writes_show` reads no tag for a disk that is lost before the checkpoint | A write hidden until the checkpoint, which is strict | The tags are lost with the disk |
| `no_stale_reads` allows a replaced value as a side after any write-off | A needless side between checkpoints | It is documented, but the rule does not ask which keys the lost commit wrote |
| An unreadable parcel after a failed read, on any replica | A parcel damaged by something else | It is fetched again, and `verify` stays strict |
| One seed in 32 has an episode on 20 kB/s links, with 400 s more for each limit | A stall of under 530 s in those seeds | 4 MB take 200 s on such a link. These episodes are additional, and the others keep their limits |
| A van may refuse to restate a provisional key, if it has dropped a change to that key | A wrong refusal of such a save, which must then change nothing | The manual allows it. Seed 11011674 at 6bfb7f1 met it, and passes with this. It has had no second reader |
| `SyncDelivers` does not ask for a commit that a copy has taken off its branch | A lost merge, where the audit of the joins cannot compare the values | A copy sends a merge's values as joins. Seed 11012167 at 6bfb7f1 met it, and passes with this. It has had no second reader |

## As strict, or stricter

| Change | Verdict |
|---|---|
| Simulator `collect`, barred commits named at a depot, settling by bundles alone, `check_taken`, `NightsEnd` | Stricter |
| A write-off saw mainline alone, and is judged after the saves' commit | As strict. Its change must be empty |
| `WaitsAreTrue` does not ask for a commit that the van no longer holds, once its own mainline has written it off and a tag has its values | The old check was wrong. In `--custody` seed 1801 it failed a wait because the branch had not yet followed that mainline, and it passed the same wait a moment later. Nobody could ever send that commit. One that the van holds is still owed. It has had no second reader |
| A van that is linked to a lone depot is unsettled while it awaits second copies | Stricter: they must come within the limits of `Converges`, and the fleet must then go quiet. Seed 143 failed `GoesQuiet` while megabytes of copies crossed a link of 20 kB/s. It has had no second reader |
| `waits.rs` reads the replica before each look | As strict. The old reading was stale |
| `GoesQuiet` fails only a settled fleet | As strict. An unsettled one must settle within the same limit, and then go quiet |
| `updates_as_made`, and salvage through `Replica` | The same checks through new calls |
| The fleet model and its replay have put-backs | As strict. Each key still has one exact answer |
| The oracle's last save, end of a line and written-off field; no put-back over a guess; no second or stray revert | Stricter |
| `a_save_over_an_earlier_put_back_arrives`, the two tests of reverting a pick, and the undo after a backup | As strict. Each pins the new outcome exactly |
| The full-disk test holds the `serve` lock | As strict. A new test covers the replica that nothing serves |
| The script for joined sides passes `keep_mine=True` | The same measure |
| `declined` is an ordinary outcome | As strict. Only turmoils record it, and `tolerating` judges each refusal |
| A server that exits with 0 on the harness's own signal has not crashed; the rest of `checks/harness` | As strict, or only additions |
| The page's tests of *tonight* name a time zone, and its tests of *Healthy* first take the recovery key away | As strict, by their author: they predict each case of [A45](bugs/A45-an-office-save-marks-every-van-absent.md)'s rule, which replaced the 18 hours |
| `a_cursor_at_a_sound_version_outlasts_a_rescue_or_a_repair` expects `verify` to pass if the damaged save was undone | As strict, by its author: it must still fail otherwise ([A44](bugs/A44-a-deleted-tag-stops-backups.md)) |

Not read: the retries of `rekey` and `clone` in turmoils, `cases/files.py`, and the reworded promises.

## The crew model's excuse for heirs

It lets a new key be refused if the depot that invited it may not have heard of every revocation of that name. It excuses refusals alone: every write
must still reach mainline once the operator has ruled. A model that had not written it found two faults.

- **Too wide.** If two depots had revoked one key, it excused every later key of that name, even after they had synced. A depot is now known to have heard
  all that a depot it synced with had.
- **Too narrow.** It took a depot to know whatever its key had signed, which a twin or a restored copy need not. Seed 21003977 failed for that.

## What the seeds showed

Seeds 9,300,000 to 9,301,499 passed, just before the rule on an image's other commit and the pool below were added. Of 9,400,000 to 9,401,499 at 99b5f2b, one failed.

- **9400287, `Converges`: the simulator's operator.** A van was restored from before its rekey, and then used bundles alone. Depots rightly
  refused them, and named the remedy. The operator acts only on what a van says of itself, and no reply ever told the van.
  Such a van now gets a link, as the remedy needs one, and the seed passes. Seed 10002313 showed that the link must follow the refusal itself, and not the
  simulator's own idea of who is shut out.
- **The earlier `SavesSurvive` failures after a write-off: the checker.** It took the write-off for the commit of the saves when that
  came first in the log. Those seeds no longer lead to a write-off. `a_write_off_keeps_a_depots_unsealed_saves` does, and gives the
  same message with the old ordering.
- **11020209 and 11020607 at 6bfb7f1, `SavesSurvive`: not settled.** In the first, a depot saves, undoes that, and reverts. The revert makes an empty commit and then
  its own, which the checker does not explain. In the second, a restored van learns that it is a copy, and its next save first seals the older saves as joins. The checker
  expects the new save in that commit too. Both look like the checker's, by their traces alone. Nobody has checked that the new save stayed on the branch.
- **Seed 1001 did not replay exactly.** Its events were the same, and the bytes on its wires differed unless rayon had one thread. A seed
  now runs in a pool of one. Which bytes differed was not traced.

Of five turmoils under the stricter rules, four kept every promise. One broke `nothing_is_lost`, which is unchanged: see C21 in bugs/.
