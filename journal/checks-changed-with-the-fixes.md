# The checks that changed with the fixes

An oracle is never loosened to pass, so each change is judged by a model that did not write it. The verdicts are a model's, and by reading,
unless a run is named. One model judged the changes up to `27f49c3`, and another those since, with no test run.

A check is compared with `e7d3cb9` if it existed then, and otherwise with `27f49c3`. The turmoil rules are new to `checks/`, and were compared
with the outside check that they came from. The checks that were made strict again before `27f49c3` have had no second reading since.

## Looser, and not justified

Each of these allows more than its reason calls for, or was changed when the product should have been.

| Check | What it could hide | What would make it strict |
|---|---|---|
| Turmoils: a side that comes back after it was settled is an expected failure, if a write-off came between its save and the settling ([S58](bugs/S58-a-settled-lost-field-comes-back.md)) | Such a side whose own commit was not the one written off. It is still printed | Fix S58 |
| Crew model: a van may refuse a save of a guess if it lacks any write to that key that may be withdrawn | A wrong refusal by a van that knows another value. The refusal must change nothing | Work out the values that the van knows, as the simulator does |
| `Converges` and `SyncDelivers` ask for a copy's join in place of the commits that it took off its branch, and for nothing if it made no join | `Converges` excuses such a commit on every machine, so a carrier or depot could lose one that the original had sent. After an undo, the values of commits that go with no join are not compared | Excuse only a commit that no other machine holds |
| Simulator: a depot may join its own value of any key that an unseen commit of a forked author writes. A copy may join any value of its name's commits that its branch lacks | A needless side, and no loss. The first does not ask that a bundle brought the commit, nor the second that the copy has just dropped it | Tie each to that event |

## Looser, and made strict again

| Check | What it could hide | Now |
|---|---|---|
| `a_cursor_at_a_sound_version_outlasts_a_rescue_or_a_repair` and the two tests of [A44](bugs/A44-a-deleted-tag-stops-backups.md) expected `verify` to pass on damage to deleted or undone work | A disk that spoils data while `verify` exits with 0, against promise 123. The repair no longer met that damage | `verify` must report it, and the repair runs on a disk that was not verified |
| A van that is linked to a lone depot is unsettled while it says that it awaits second copies. It was changed after seed 143 failed on a link of 20 kB/s, and found [C36](bugs/C36-room-returns-and-no-copy-is-taken.md) | Copies that are slow or fetched again and again, on any link: they had the 900 s of `Converges`, in place of the 168 s of `GoesQuiet` | They have 168 s once all else has settled, unless the van's link to its depot is under 2 Mbit/s. No second reading yet |
| Simulator: a save to a provisional key, and any pick or import on a branch that had one, was unpredicted | A lost or wrong write | They are predicted. A restating commit may join only a value that was asked for and shown, and some pending commit must hold that value |
| Simulator: an image's correcting commits were unpredicted, on the word of their message | Withdrawing writes and joining none | The joins must be of the stale commit's values, the withdrawal of the same keys, and the author must have another commit of that height |
| Crew model: a depot could refuse a revert while it had any unsealed save | A wrong refusal | After a refusal the saves are committed, and the commit must then be taken back already |
| `own_writes_show`, after a depot's restore and a write-off | An own write that is in neither branch nor tag | Each checkpoint reads the `before-write-off` tags, and one must account for the write, also for a read of `main` |
| Crew model: on a key that had ever been written whole, a side could have any value in a disputed field | A replaced or invented field in a side | Only the field that the side's own whole write had, and only if no edit of fields is party to a dispute. Whole writes name no rule, so the product cannot do better |
| Crew model: an edit of a guessed record could write any field that a withdrawn write wrote | A needless dispute | Only a field that mainline has otherwise, or for which the writes in hand may leave another value. Where the oracle has not read that mainline, as in the joins of a copy's merge, any field |
| Crew model: three scripted histories gained `merge main` | What they end with when the branch waits | Each is played both ways, with an exact end for each |
| Simulator: a van could refuse to restate a provisional key if it had dropped any change to that key | A wrong refusal | Only if every value that it still knows of the key is that one. A script plays both cases |
| Simulator: a van whose bundle was refused got a link, which could succeed | A wrong refusal, or a link that did the bundles' work | That link must be refused too, unless the depot has let somebody back in |
| `a_lost_stamp_costs_no_square` delivered by bundle alone, and no test resumed crews' stamps while a commit waited | A cost that grows with a link's steps; a stamp that expires early | It delivers both ways and allows no rebuild, and the other check is back: the product changed ([A48](bugs/A48-a-lost-stamp-is-slow-after-a-sync.md)) |
| Histories of marked commits could differ between depots | Any wrong value in such a row | They may not differ: the product changed ([S31](bugs/S31-depots-tell-different-histories.md)) |
| Simulator, `--custody`: after a bundle, as many commits could be missing as were reported stuck | Any commit that a bundle dropped, while another waited | Only a bulk load may be missing, only if the recipient did not have the mainline that it needs, and it must be reported |
| A replica that had ever been restored could replace its token any number of times | A token that lapses with no cause | One change for each restore, counted from the token on the restored disk |
| An unreadable parcel was excused in any run with a failed read | Damage before the fault | Only after the first such fault |
| The harness took a restored replica's new token, and did not ask that the old one was void | An old token that works again | After any restore but an image, a request with the old token must get 401 |
| Simulator: any depot that had lost a disk could hold peers off, and its operator confirmed whatever reported `unconfirmed` | A needless hold | Only a depot that was restored from copied files may, and the operator confirms only that one, as the manual's last step. The crew model takes the same step |
| Model of thefts: on a new disk a stolen depot, or a van when no honest one was awaited, could get in; the operator confirmed whatever asked | A break-in after a restore | No thief is excused. Each hold is predicted, one kind from the records' own files, and every link must agree with that |
| Simulator: a revoked maker's bundle could change a depot's mainline and inbox, and promise 106 said so | A refused bundle that merges | It may not, and the promise has its old words: the product changed ([T24](bugs/T24-a-revoked-carrier-drops-others-commits.md)) |

Seeds seldom reach the first two (19 and 4 times in 3,000), so each has a script. With restating taken out of the product, and with
the image's joins taken out, those scripts fail.

The floor of `wherever_rot_strikes_every_key_that_it_costs_is_named`, a loss in several ranges, had been dropped for single wrong bytes, which are now corrected. It applies to every run again.
Those runs gained 30 rounds of three unreadable bytes, and a round with only single wrong bytes may now lose nothing.

## Still looser, for a reason that holds

| Check | What it allows | Why it stays |
|---|---|---|
| A twin's original may seal joins, once the twin has merged a commit that both had only on a local branch | A needless side, and no loss | The original cannot tell which of the two is the copy. Until that merge it is held to plain saves |
| Crew model: the same, in the one step in which that commit arrives | Saves that are sealed plainly or as joins. The commit's message says which, and they are then judged as that | The order of sealing and arrival within a sync is not fixed. Undo is not required of a branch that has sealed joins, as on any copy |
| Crew model: an edit of a guess may write a field that a withdrawn write wrote, if the writes in hand may leave another value there, or none of its object | A needless dispute in that field | The oracle has bounds and works out no merge. `e7d3cb9` wrote no such field, and lost the save |
| Crew model: a reverted creation that is also written off need not stay for the edit on top of it | A field that it had replaced comes back until it turns up | The depot does not have it. The same was always allowed where it is not reverted |
| Crew model: a field that a written-off creation merely lacked is no side against a removal that was shown so | A missing conflict in which the creation has no value left | There is nothing to choose. Two histories pin the ends |
| Crew model: beside a side that lacks `site`, the other sides may have any value in its fields | A replaced field in such a side | The edit's side needs the rest of its object. `e7d3cb9` had no such records, and did not judge disputed fields at all |
| Crew model: an unedited row of JSON Lines, in a file with no stamp, may join the guess that it repeats | A needless side if the guess was wrong | Such rows are plain saves, and the oracle requires each as one |
| Crew model: a row that the import doubts, in a table with no stamp, is judged against the file as it was last saved | A row that is wrongly doubted, and then left out on the crew's answer | The import named it first. This model allows any refusal of an import, and the files model judges those |
| `own_writes_show` reads no tag for a disk that is lost before the checkpoint | A write hidden until the checkpoint, which is strict | The tags are lost with the disk |
| `no_stale_reads` allows a replaced value as a side after any write-off | A needless side between checkpoints | It is documented, but the rule does not ask which keys the lost commit wrote |
| An unreadable parcel after a failed read, on any replica | A parcel damaged by something else | It is fetched again, and `verify` stays strict |
| One seed in 32 has an episode on 20 kB/s links, with 400 s more for each limit | A stall of under 530 s in those seeds | 4 MB take 200 s on such a link. These episodes are additional, and the others keep their limits |
| Simulator: a van may refuse to restate a provisional key, if it knows no other value of it | That refusal, which must change nothing | The manual allows it, and the case is predicted exactly |
| `WaitsAreTrue` does not ask for a commit that is written off, that the van no longer holds, and whose values a tag has | A wait that ends without that commit | Nobody could send it. In `--custody` seed 1801 the old check failed a wait that it passed a moment later. One that the van holds is still owed |
| Five tests of the store count two syncs for a commit, and six in place of four for a save that ends a log | That cost, and no more: four of the counts are exact | With one sync, a confirmed save could be dropped ([D32](bugs/D32-rot-after-a-power-cut-looked-torn.md)) |
| The page's tests of *tonight* name a time zone. In UTC, a morning's call counts for 12 hours | A van that is called up to date in the evening, on a depot in UTC | The rule that `27f49c3` tested called a whole fleet absent ([A45](bugs/A45-an-office-save-marks-every-van-absent.md)). `e7d3cb9` had the 12 hours. Other zones are predicted exactly |
| Promise 147 gives a van a disk of 2.5 times its data, and gave it twice | A van that needs the extra half | A new edition needs both versions and more ([N21](bugs/N21-step-never-fits-the-advised-disk.md)). The README said so already. It is a weaker promise, and the check that it names covers only memory |
| Two scripts that asked for a restored depot's hold to end by itself are deleted | A depot that serves nobody until `members --confirm` | A peer that could end the hold could be the thief ([T34](bugs/T34-unaware-depot-ends-the-hold.md)). Tests now require the hold |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `ChangesAreKept` excuses a dropped commit that two depots had only on a replica that keeps no changes | Stricter. No second reading yet |
| The tests of the hour of a shortage step the clock apart from the time that passes, and `a_clock_that_is_set_back_starts_that_hour_again` is one case of `no_step_of_the_clock_shortens_that_hour_or_lengthens_it` | As strict: the copy stays for 59 minutes, and goes at 60. No second reading yet |
| Crew model: a save is not booked to an empty report that reached the branch with it | As strict. The old reading named the wrong commit (seed 60001153) |
| Crew model: a table's edited cell restates the record that reads give | As strict. It names another side as the one that must survive |
| Crew model: a reverted creation does not stay for an edit that rests on it only by way of written-off commits | As strict, for the opposite end in that case. A test of the oracle allows exactly one end each way (seed 52000331) |
| Simulator: by field, an import or a pick may join a record that is a side of a conflict which mainline lacks | It allows the fix of [S57](bugs/S57-a-row-that-repeats-a-worked-out-side.md), and only for a value that was asked for and shown. It does not require that join |
| Simulator: a van that has lacked room may drop a commit that two depots have | Stricter than when any van could. [C41](bugs/C41-third-copies-stop-a-vans-saves.md) is why it may |
| Turmoils: a `resolve` to the only side that is not the crew's own is a put-back, so a write that had already replaced that side accounts for it | The old rule was wrong by promise 62, as an audit of the outside check showed from two runs. The value must still show, or have been replaced by a write that saw it. A second reading found it too wide, so an earlier write must now be another replica's, and no side that the crew saw. It is still looser in that it takes a side for the crew's own by name alone |
| Simulator `collect`, barred commits named at a depot, settling by bundles alone, `check_taken`, `NightsEnd` | Stricter |
| A write-off saw mainline alone, and is judged after the saves' commit | As strict. Its change must be empty |
| `waits.rs` reads the replica before each look | As strict. The old reading was stale |
| `GoesQuiet` fails only a settled fleet | As strict. An unsettled one must settle within the same limit, and then go quiet |
| `updates_as_made`, and salvage through `Replica` | The same checks through new calls |
| The fleet model and its replay have put-backs | As strict. Each key still has one exact answer |
| The oracle's last save, end of a line and written-off field; no put-back over a guess; no second or stray revert | Stricter |
| `a_save_over_an_earlier_put_back_arrives`, the two tests of reverting a pick, and the undo after a backup | As strict. Each pins the new outcome exactly |
| The full-disk test holds the `serve` lock | As strict. A new test covers the replica that nothing serves |
| Simulator: rounds of bundles that a depot begins must bring a van its mainline; even `--custody` seeds excuse no copy dropped on a full disk | Stricter |
| Simulator: the commit of saves that cancelled out is known by its message | As strict. It must be empty, and leave no save unsealed |
| Simulator: an image makes an empty save before each write | As strict. Seeds no longer seal and save in one step, and a script does |
| `a_renamed_file_takes_an_edit_back` was dropped from the files model's known histories | It is back unchanged |
| Files model: a take-back on a replica that never had the edit is no import of the cell | As strict. The old check was wrong: that file has the bytes of an unedited one (seed 8015342). A known history pins it |
| Files model: a replica that has never had a lot sends no word of its removal | As strict. The old check was wrong: it called the removal's first real import a repeat (seed 9014464). A known history pins it |
| `repeating_a_revocation_covers_a_replacement_until_it_takes_a_new_key` replaces the test that spared a replacement | As strict, for the opposite rule ([T35](bugs/T35-a-repeated-revoke-misses-a-stolen-replacement.md)). It names the refusal, and requires that the work arrives after a new key |
| Tests in which peers ended a hold, or a backup was told of a revocation | Stricter about thieves. Those rules are gone, and the new tests require that nobody gets in before the operator confirms |
| A revoked carrier's bundle merges nothing | Stricter, as promise 106 was. The carrier's own commit is still set aside as barred, which that promise does not say |
| The test of a slow van's last news runs at 64 kbit/s, in place of 128 | Stricter: its author says that only the lower rate shows the fault |
| The page's tests of *Healthy* first take the recovery key away | As strict. A new test requires every warning on the page |
| `a_commit_that_left_little_room_does_not_shut_its_author_out` collects first | As strict. No later collection can give it more than its 30 MiB |
| The floor of `wherever_rot_strikes_every_key_that_it_costs_is_named` | As strict. The added rounds do not count towards the number of losses |
| The open bugs' scripts for an image's bundle and for a rescue that undoes a revert | Each now shows the case that is still open |
| Promises 103 and 133 name a check | Stricter |
| The script for joined sides passes `keep_mine=True` | The same measure |
| `declined` is an ordinary outcome | As strict. Only turmoils record it, and `tolerating` judges each refusal |
| A server that exits with 0 on the harness's own signal has not crashed; the rest of `checks/harness` | As strict, or only additions |

Not read: the retries of `rekey` and `clone` in turmoils, `cases/files.py`, and the promises as they were reworded before `27f49c3`. Tests that were only added
were not all read, and the scripts of fixed bugs were not traced to the tests that replace them.

## Tests of `e7d3cb9` that are gone or changed

Four have left `disputes.rs` and `revoked_keys_stay_out.rs`. They pinned a rule under which the order of revocations mattered ([T5](bugs/T5-a-late-revocation-is-not-heeded.md)).

| Then | Now | Verdict |
|---|---|---|
| `no_revocations_in_any_order_let_anybody_back_in_or_lose_their_order_in_passing` | `no_revocations_let_anybody_back_in_and_their_order_changes_nothing` | Stricter: every order of the same facts must give one verdict. It no longer replays `facts()` into a new roster, which was there to keep the order |
| `a_revocation_outlives_its_depot_though_the_revoker_had_not_heard_of_it` | `a_revocation_outlives_its_depot_though_neither_revoker_nor_ruling_had_heard_of_it` | Stricter: the member is out in both orders, and after a ruling |
| `replicas_that_may_disagree_all_say_so_until_either_remedy_makes_them_agree` | `a_revocation_that_may_be_a_thiefs_is_reported_until_either_remedy_settles_it` | The same assertions |
| `depots_that_disagree_about_a_van_both_say_so_and_share_its_work_until_one_revokes_it_again` | `a_van_that_a_retired_depot_revoked_is_out_wherever_that_is_heard_and_is_reported_until_revoked_again` | Stricter: the van is out at both depots, and its earlier work still merges |

Before `27f49c3`, two of the crew model's histories came to expect that an import is refused, each with an exact end. The second history of
`a_write_that_was_shown_a_written_off_field_hides_no_other_crews_work` ends with `set` in place of `put`, and has another end. Its old form is no longer played, and why was not traced.

## With the fixes of S47, S49, S50 and S52

These changes were made with the fixes. A second reading found the first two **looser, and wider than their reason**: one matching field admits a whole record, and the new kind of join
need not follow a put-back. Each could hide a needless side. The refusal was then tied to a commit of the van's own that has been written off. It found the others as strict, and did not judge the renamed test.
The simulator's oracle also does not know that a revert withdraws the joins that a depot kept, so a seed could fail falsely there.

| Check | Change | Why |
|---|---|---|
| Model and simulator: a copy may join only a value that a dropped commit wrote | By field, also a record that the branch shows and that has a field which such a commit changed | That record is the only value that carries the edit |
| Simulator: commits that Larch makes of its own accord | A new kind joins values that a forked commit was shown, and no others | It is how an image mends its put-back |
| Simulator: fair refusals | A merge or a revert may be refused with `WrittenOff` | The refusal is the fix of S52 |
| Four histories of the model in which a van merged a mainline that had written off its commit | Another van writes on that mainline, and the ends are as they were | The merge is refused now |
| `a_depot_keeps_no_value_that_is_a_side_against_the_image_anyway`, an expected failure | It passes as `a_revert_of_an_images_commit_takes_back_what_was_kept_beside_it`, with the same end | What is left of the bug has an expected failure of its own |
| `a_raw_copy_does_not_lose_a_merged_revert_under_a_later_write`, an expected failure | It asks for `A`, and not `A\|B` | The merge cannot be undone, so the revert is in no doubt |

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
- **11020209 and 11020607 at 6bfb7f1, and 12008578 at 27f49c3: the checker.** [N40](bugs/N40-three-simulator-seeds.md) has each, and its script.
- **12300113, 12300419 and 12300698 near 54e5a17, `Converges`: not settled.** A van was still taking second copies. They were three of about 700 seeds.
- **Seed 1001 did not replay exactly.** Its events were the same, and the bytes on its wires differed unless rayon had one thread. A seed
  now runs in a pool of one. Which bytes differed was not traced.

Of five turmoils under the stricter rules, four kept every promise. One broke `nothing_is_lost`, which is unchanged: see C21 in bugs/.

## A cherry-pick may create a deleted key again

One run of `turmoil-of-machines` broke `own_writes_show`: a depot had deleted a key with two sides, and two seconds later showed one of them. Its record was not kept, and four more runs
of that seed passed. With keys that go out of use after 12 s, so that nothing covers a wrong state up, and with three times the deletions and reverts, one run in four showed the same picture twice.

Both times a crew had created the key, reverted that commit, and cherry-picked it after another replica's deletion had arrived. The pick found the key absent, as its commit had, and created it.
That is right. The checker let an ordinary write replace the deletion, but did not count a pick as a write. It now does, by the same test: the pick must end after the deletion began,
and its commit must have replaced just that one value. Five doctored records show what it still refuses.

That the lost run had this cause is an inference. A report now prints the writes, withdrawals and picks of the key, so that the next such breach can be read from the log alone.

## The crew model's oracle around doubts and imports

These changes were made with the fixes, and they have had no second reading.

| Change | Verdict |
|---|---|
| A branch's sides on a doubted key were not judged. Now only a side that its mainline has may be extra | Stricter. A doubted put-back is still a withdrawal that only a depot can work out |
| An edit of fields on a doubted creation could keep or drop the absence under it. It must now keep it | Stricter |
| A table's row that changes one cell let any later write of an equal record, or any write at all after two such rows, be an ordinary write in place of a put-back. Now only that cell counts | Stricter. An import that was undone still counts, since a copy of the disk may have it |
| Crews respell a record that they go back to | Stricter |
| A resolution may replace the deletion under a doubted creation, and an undone merge may drop a side that it had resolved | Looser, each for one case that the oracle had wrong: [S92](bugs/S92-a-conflict-lacks-a-side.md). Histories pin both ends |
| A row that opens a conflict does not agree with its twin, and another crew's commit is not doubted by an undone merge | As strict, for the opposite end: [S110](bugs/S110-needless-sides-around-doubts.md) |
| The unit test of a resting van moves the paused clock, and one of its routes grows | As strict. A van now finds a fleet quiet by its edits, and no longer by its head |

## A second reading of the changes since `768b4df6`

A model that wrote none of them read each changed or removed line, and ran nothing. None is looser than its reason calls for.

| Change | Verdict |
|---|---|
| Turmoils: a pick counts as a write | Rightly wider. It meets an ordinary write's test of time, and replaces only the value that its commit did |
| Crew model: a put-back needs mainline's value to be the saved one | As strict. The case now requires an ordinary write, and does not allow both |
| Crew model: a resolution over a doubted creation, and a side in an undone merge | Rightly wider, by one case each, with the ends pinned |
| Crew model: doubted keys on a branch, rows of cells, rows that open a conflict, another crew's undone merge | Stricter, or as strict |
| Crew model: histories are compared by their writers, and the clock ticks after a write-off | Rightly corrected. Each had compared two things that may differ |
| Crew model and simulator: a branch follows beneath its saves | As strict: its view is still judged, and no saved key may have moved. The simulator commits before a save to a moved key, so it never tries the seal that Larch would make there |
| Simulator: a pending write makes a conflict the van's own | Rightly wider. The join must still be of the value that was given |
| A device's `mainline` events stay out of the record, in `attachments` | As strict for every older scenario |
| A device may give no time for a side | Rightly wider. It also excuses a missing time for the device's own commit |
| Promise 31 says *served* | The same promise, with two more claims |
| A resting van's unit test | As strict. One input grew with the rule that it tests, and a new test pins both rates |
| Whole commit ids, a side's time, lineage keys of overruled children, the page's markup and its `POST` | Exact as before, for the new output. Splits are also checked for holes |
| A checkout of a box does not count a value with no geometry as left out | The product changed, and promise 100 now says so |
| The three scripts that left `checks/open_bugs` | Each is now a Rust test that must pass |

## A branch can hide a side that its crew has kept

One turmoil with few keys showed a van's branch without the side that its crew had just chosen, for some seconds. Scripts now give that picture at will, in two ways.
The crew keeps `A` of the sides `A` and `B`, and that merges. Then it reverts the commit that first wrote `A`, or merges another crew's unsent write over both sides.
The branch applies that pending commit by values, so it takes the kept `A` for the first one. It marks the key provisional after the revert, and not after the merge.
The depot keeps `A` both times. In 12 histories a plain write over such a view never replaced the hidden side.

That is the documented view, so `own_writes_show` was wrong, and could fail a sound run. It now excuses a kept side on a van's branch while such a commit may be pending there,
and after a merge only if the rival's write is what shows. Reads of `main`, depots and checkpoints are judged as before. Eight doctored records show what it still refuses.

## A depot's new key voids an invitation in mid-use

Two turmoils failed because one operator gave a depot a new key between another's `invite` there and its use. The refusal was the documented one.
The operator now asks for a new invitation, but only after that very refusal, and only if that depot has replaced its key since.

## A depot's sync can wait with no disk lost

In one `fleet`, a depot's server was killed, and its `sync` with a second depot exited with 11. Its next, with the third, succeeded. Commits can overtake their parents,
so the kill most likely left it two commits whose parent only the third depot had. That is an inference, since the record had no `status`.
The rule allowed 11 only after a restore. In `fleet` it now also allows it between depots, and the scenario then claims that the depot lacks nothing which its peer had before the sync.

## A save that only a raw copy kept

One `turmoil-of-depots` broke `nothing_comes_back`. A depot had saved a key 0.8 s before a raw copy, and was cut off from the other depots. All three were then restored, and three commits were written off.
The copy's unsealed save becomes a side that replaces nothing, as documented. Usually the original's commit survives too and does the replacing, which hid the gap in the rule.
The rule now lets the replaced values stay if no checkpoint or wait had delivered the save before that restore. The save itself must still show. The cause was read from the report, since the record was not kept.

## A second reading of the last oracles of 0.3

| Change | Verdict |
|---|---|
| Crew model: a history may name a state that a lifted doubt had given | Rightly wider. Some mainline must have held it, with the same writers |
| Crew model: a write may replace the absence under a doubted creation, and a table's `site` is one cell | Wider, only in what may happen, and only around doubts and imports |
| The tours, `finding`, and the ports of several hosts | As strict, or stricter |
| Devices in the crew model: what a depot awaits at the end is written off | Looser at first, since it applied to any history. It now needs a restore |
| Devices in the crew model: values under a reverted write may show once a device has saved its edits again | Wider than its reason, since it covers every crew's reverts |

## A van's sync can wait too

`fleet --seed 90417` split a van from a depot, and a second later synced the two directly. The van had gone on following the other depots, and its sync exited with 11.
A van has only its own commits to give, so that is the documented answer. The scenario now allows it, and claims that the depot lacks none of the van's own.

## A put-back that no later write was shown

About one `turmoil-of-machines` in ten broke `no_stale_reads`: a depot deleted a key, made it again, and later showed an absence among its sides. This time the disks were kept, and `history` gave the cause.
The depot had created the key, committed, and deleted it, which is a put-back. Its branch then showed a rival's creation alone. It deleted that too and saved a new value, both in one commit, whose write was therefore shown the rival's value and no absence.
Two vans had meanwhile edited the first value, so the put-back became a side, as documented. No write had been shown it, and nothing was lost. With any value but absence the rule would have agreed; it took two absences for one.
It now lets that side show only if another replica built on the put-back's target, and the later write's absence came from a second deletion on its own disk.

## A van's marked resolution

One history of `crews` expected a van to show a conflict before its resolution had merged. The van now shows its own value, marked, so a save there replaces only that. Both orders now demand the mark, and the old history runs after a sync.

## A branch made between a merge and its undo

One `turmoil` in eight broke `nothing_comes_back`. A crew merged a local branch and undid that 20 ms later. In between, the van's other client made a branch of its own, which it then merged, along with the first crew's commit.
That is right: an undo acts on one branch. The record now has the time of each fork and merge, and the rule lets the value return only by a fork that overlaps that interval.

## A full van syncs first

`full-disk` freed a van by `gc` alone, which dropped the values that its unsent saves had replaced. Those now travel with the commit, so the scenario follows the whole runbook: the full van must deliver, and must then save again.
The depot now has its turn first, so that it has room for what the van sends.

## A file that a failed `attach` left

`attachments` allowed each crew one file once two depots had everything, for the newest in its cache. In one run a van had two: that one, and a file that no key named and no depot had.
A van keeps such a file for 30 days, in case unshared work names it. The check now allows one named file, as before, and no more unnamed ones than that crew had attaches that saved no key.

## The second before a gap, in the model

A copied depot refuses the second of its last step before a gap, since it may have lost the end of that second. The model allowed that only for the newest step, which was true while a gap was noted at once.
A depot now also finds a gap after it has taken more steps. The model allows a refusal from the step at which the copies parted, and only for the second that begins a gap and the next second with steps.
A depot that was never copied may refuse nothing, and every answer must still be right.

## A pick that had changed nothing

One recorded history of the model has a van cherry-pick a commit by its place in the log, and that pick left the key as it was. Once vans copied their depots' commits, the same step picked the founding commit, and rightly made a conflict.
The test now plays the history twice: with a pick of the crew's own commit, and with no pick. It expects the same end as before. Neither was tried against the build that had the bug.

## Each operator knew only its own write-offs

Three of 30 runs of `turmoil-of-depots` never agreed. All mainlines were equal, and every held commit was a written-off one that a new key had brought back, which waits for an `accept`.
The turmoil has three operators, and only the first accepts, by its own list of write-offs. They now share one list. The record does not say which operator wrote a commit off, so that cause is read from the code.

## A revert that leaves a lot's other side

This allowance hid [a real fault](bugs/L2051-a-revert-brought-back-a-side-that-was-replaced-twice.md), and has been taken out again.

One `turmoil-of-machines` ended with a side that two crews had replaced. The office had reverted one side of a conflict, which left the other, while a crew settled that conflict and then edited the lot again.
By [rule 16](land-that-moves.md) a revert that changes an outline is a side against each edit that it has not seen. The rule spares the crew's resolution, which had found that outline, but not its next edit.
The check knew only that a revert brings back what its target replaced.

A crew now reads the keys just before and after its revert. For a record with an outline, the other sides that it saw may come back against writes that had not heard of the revert. Nothing else may, and `test_narrow_allowances.py` has both cases.

## A second invitation for a clone that was already admitted

`turmoil-by-field` failed once on the build of 0.4.0. A van was revoked and cloned afresh. Its clone was killed just after the depot had admitted it, and that depot then got a new key.
The operator in the check invites again whenever a depot has a new key, and did so as if the name were still free. Larch refused, rightly, since the unfinished clone held the name.

By hand, the same steps gave the same refusal. The clone then finished both with its first invitation, as its message advises, and with a second that had `--keep-old-key`.
So the check's operator now adds that option when a second invitation meets this refusal. No rule, limit, timing or seed changed, and a first invitation that is refused still fails the run.

## Second readings of the checks that changed after 0.4.0

Each was read by a model that had not written it. All that are not listed were judged as strict as before, or to assert behaviour that was replaced on purpose.

| Change | Verdict | What followed |
|---|---|---|
| `own_writes_show` follows later choices | It passed a van that hid a write which had yet to merge | Mended, and judged sound by another reader |
| A test of an edit on top of a rejected value let it merge | It hid a way in | The product holds that edit again, and the test requires it |
| The crew model takes a file's agreeing edit for a write | It finds that write in Larch's own commit, so it would miss a commit that was never made | The model now requires that commit, at a file's first import |
| The crew model lets a step with an overtaken import merge either way | It also excuses the crew's earlier saves in that step | The model now says which commits merge by field |
| The turmoil accepts a commit that got past a revocation | Sound, but it would pass a needless warning about a commit from after the new key | Left |
| `checks.mixed_fleet` follows the new guide | Sound, but it no longer showed that the nightly copy carries held work and photos | Tightened |
| A wait may be refused for a write-off's tag | It also passed a refusal that named damage or missing work beside the tag | Mended as the reader advised. A needless tag would still pass |
| The sample of stories of taking back | It left out the judge's limit on refusals | Mended as the reader advised |
| The copies of scripts that name their saves | A failed sync went unnoticed, so two could pass untested | Mended as the reader advised |
| A wait over HTTP may be refused for a local branch that the crew saved on | The refusal is right while the branch has unmerged edits. But the excuse never ends, so a needless "keep this disk" would pass after the crew has merged and deleted the branch. It cannot hide lost data | The excuse now ends with the branch's deletion, or a merge that is not undone, unless a restore follows |
