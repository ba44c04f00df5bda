# The checks that changed with the speed work

A second reader, a model that wrote none of these changes, judged each by reading. Nothing was built or run.
A check must go by what the user did, never by what Larch recorded, and a wrong test may be replaced only by one as strict.

## A file's edits merge by field (`73bedfcd`)

**The product change breaks a promise of 0.4.0** to a fleet that merges whole values, which is the default.
`docs/manual/concepts.md` says that edits to different fields of one record conflict unless the fleet merges by field. `docs/manual/keys.md` says to leave that off "if a record's fields must be checked together, such as an area and the tax on it".

Say that one van's file changes the area and another's the tax, and neither has synced. 0.4.0 gave a conflict. Now mainline gets a record that nobody checked, and no setting brings the conflict back.
0.4.0 already merged a file's edit with work that had reached its branch, so the guard was only partial. This change takes it from crews that work apart too.

The promise about merging holds to the letter, since every replica gets the same result and no edit is dropped. The changelog and `docs/reference/working-copies.md` state the change.
At `c577c8e6`, the two pages above still make the old promise. So does `docs/design/history.md`, where "a write made while the setting was off" conflicts with any concurrent edit.
The reader advised undoing the change, because the bug that it mends needs a revert, and showed in 2 of 600 stories. **It was undone,** with the changes to the checks in this table.

| File | Change | Verdict | Reason |
|---|---|---|---|
| `testing/model/src/actions/files.rs` | `grain_of` requires merging by field at a file's first import. It accepts either way at later imports, for a row with no stamp, and for all rows if any is doubted | **HIDES** | Those cases had one right answer, and no page gives them two. [F2531](bugs/F2531-a-revert-met-a-files-edit-by-the-order-of-syncs.md) at a second import would pass, and so would a missing conflict. Require `Fields` for a stamped, undoubted row that the crew changed since its last import. Choose one grain for a row with no stamp, and keep `Either` for a doubted key alone |
| `testing/model/src/witness.rs` | Gives a table's commit that grain | SAME | It applies only to that commit, and is exact wherever `grain_of` is. It follows the new rule, and stands or falls with it |
| `testing/model/src/notebook.rs` | Two fields that carry the grain | SAME | It judges nothing |
| `testing/model/src/actions/writing.rs` | A later plain save ends the grain | SAME | Such a save is judged as before |
| `checks/open_bugs/a-revert-meets-a-files-edit-by-the-order-of-syncs.py` | Replaced by a Rust test | STRICTER | The test requires one exact value in both orders, by import and by check-in |

## The other changes from `16323825` to `c577c8e6`

| File | Change | Verdict | Reason |
|---|---|---|---|
| `checks/taking_back/judge.py` | `deleted_pieces` lets a reverted piece be a side | LOOSER BUT RIGHT | `docs/reference/splits-and-joins.md`, under Reverting, makes a child's deletion a conflict. Only that piece is allowed, only against a deletion, and only by the story's own writes. The conflict is not required |
| `testing/model/src/review/record.rs` | A refill over a reverted wipe is cause for a hold | LOOSER BUT RIGHT | `docs/reference/review.md` now counts such keys as overwrites, which is the fix of R2512. It takes a merged revert by an operator that the crew had not seen, and the limit must still be passed. A Rust test requires the hold, and the model does not |
| `crates/larchdb/tests/room/replaced_values_give_way.rs` | The set-up is tried up to five times, until a pin exists | LOOSER BUT RIGHT | Every round must free the room, and one must have had a pin, so no failure of that claim is retried. The tree server may omit the pin: "A full disk must not stop a replica from handing its data on". A pin that fails more often would go unnoticed |
| `testing/model/src/{actions/files,notebook,witness}.rs`, before `73bedfcd` | An agreeing edit's commit is required, and one grain replaces `Either` | STRICTER | Both come from the crew's file |
| `checks/rules/health.py`, `checks/turmoil/crew.py` | A local branch's excuse ends with its merge or deletion | STRICTER | It goes by the crew's recorded commands |
| `checks/scenarios/small_commits.py` | The last tablet carries bundles too | STRICTER | An exemption is gone |
| `checks/land/{__main__,play,stories}.py` | Vans may resolve, as an option | STRICTER | Without it, stories play as before |
| `checks/taking_back/player.py` | Plays on if a held commit has no write of the story's | SAME | The player crashed there. No verdict is skipped |
| `checks/postgres.py` | The database is in the C locale | SAME | That is the locale which failed. The caller's own is no longer tried |
| `checks/tests/test_work_is_taken_back_as_named.py`, `the-rest-of-a-slip-that-0-4-rejected-stays-held.sh` | Replaced by a Rust test on a stored depot of 0.4.0 | STRICTER | It asks for the same value and for the hold, and is never skipped |
| `checks/tests/test_{land_stories,narrow_allowances,working_copies}.py` | Cases are added, one of them expected to fail | STRICTER | None is changed |
| `checks/open_bugs/a-device-downloads-each-conflicts-sides-whole.py` | Now shows the bug by bundle | SAME | It keeps its limit, and the link has a Rust test |
| Ten more scripts in `checks/open_bugs` | Deleted with their fixes | SAME | Each bug has a Rust test, and the open half of L2396 has a new script. The tests were not compared with the scripts line by line |
| `testing/model/tests/rare_meetings_end_right.rs` | Two more histories | STRICTER | Each has an exact end |
| `testing/simulator/src/{hold_ups,jobs,lib,main,trace,violation,nights/mod,nights/schedule}.rs`, `tests/a_sample_of_seeds_passes.rs` | Busy nights, and one more script | STRICTER | Older runs keep their seeds and limits |
| `testing/simulator/src/deadlines.rs` | A test is renamed | SAME | Its body is unchanged |
| `testing/fleet/src`, seven files | Reports where the time went | SAME | Percentiles and each van's need are worked out as before |
| `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs` | Stamps must expire too, and later ones resume | STRICTER | The old claims stay |
| `crates/larchdb/tests/files/{a_working_copy_keeps_the_last_copy_of_work,ordinary_files_are_read_rightly}.rs` | More cases | STRICTER | The old ones stay |
| `crates/store/tests/store/a_process_notices_that_its_files_are_gone.rs`, `crates/transfer/tests/parcels/one_radio.rs`, `crates/sync/src/tests/{no_wait_lasts_for_ever,small_commits_come_in_batches}.rs` | One new test each | STRICTER | Otherwise only imports and a helper changed |
| `crates/sync/src/tests/{messages,the_protocol_keeps_its_bytes}.rs`, `fixtures/protocol/messages.txt` | New messages are pinned, and `News` is pinned anew | SAME | Protocol 4 is unreleased, and 0.4.0 speaks 3 |
| `crates/sync/src/tests/a_van_that_was_long_away_writes_once.rs`, the tests in `depot/cadence.rs`, `crates/net/tests/tls_over_tcp.rs`, `crates/larchdb/tests/land/wrong_land_is_always_a_conflict.rs` | Follow new signatures | SAME | They ask for the same results |

Nothing changed in `.ci` or in the tests under `python`.

## Verdicts that were missing, from `e309fcd4` to `16323825`

| File | Change | Verdict | Reason |
|---|---|---|---|
| `testing/simulator/src/review.rs` | `accept` covers one commit, and a slip merges only with all its deletions rejected. But a plain `reject` no longer has to take all of a wipe | **HIDES**, slightly | `docs/reference/review.md` still promises the deletions of each save that passes a limit. A `reject` that takes some or none of them passes here, though the rest must stay held, and the review model would catch it. Bring back `holds_a_wipe_of` for a wipe that passes the limit alone. The rest is stricter |
| `testing/model/src/review/record/commands.rs` | A rejection must take exactly what was named. It may be refused if any commit of its run rests on work that has not merged there | **HIDES**, slightly | The reader found no page that allows this refusal, so a needless one would pass. It cannot hide lost data. Document it, or excuse only the first commit's mainline, as before. The rest is stricter |
| `testing/model/src/actions/files.rs` | Takes an agreeing edit for a write, from Larch's own commit | **HIDES**, now mostly mended | `294550f6` requires that commit at a file's first import. At a later one, a commit that was never made still passes. Require it for any stamped, undoubted cell that the crew changed since its last import |
| `checks/rules/lineage.py` | A marked guess may hide a write that a later choice replaced. A revert no longer revives other sides | LOOSER BUT RIGHT | `docs/reference/provisional.md` allows a marked guess. The excuse ends if a read of mainline shows that the write was not replaced. The second change is stricter |
| `checks/turmoil/checkpoint.py` | Accepts a commit that got past a revocation | LOOSER BUT RIGHT | `docs/reference/membership.md` documents it, and the operator must have revoked that author. The author's name comes from Larch's warning, and a needless warning after the new key would pass |
| `testing/model/src/oracle/entry.rs` | A file's agreeing edit need not replace the work that it agreed with | LOOSER BUT RIGHT | `docs/reference/working-copies.md`: edits count as made on the version that the file showed. It applies only to a write of mainline's value that was shown another |
| `testing/model/src/review/record.rs` | More causes for a hold or a wait. `accept` covers only what it names | LOOSER BUT RIGHT | Each cause is under "What is left" in `docs/reference/review.md`. It allows a hold for two new keys, where the page asks for over half of the records that come back. The second change is stricter |
| `testing/model/src/review/spans.rs` | Overwrites and spread wipes are rejected by span, and doubtful work is then accepted | LOOSER BUT RIGHT | `docs/reference/review.md`: a plain `reject` takes only deletions, which the dry run must now show. The doubtful work must be held first. A plain `reject` of a spread wipe is played here only as a dry run |
| `testing/simulator/src/restating.rs` | A depot's unchanged save needs no commit | LOOSER BUT RIGHT | By `docs/reference/provisional.md`, only a van guesses. The oracle must merge the branch to that value, and later mainlines must show it |
| `checks/turmoil/crew.py`, `registers.py` | No longer record the sides around a revert | STRICTER | They fed an excuse that went by what Larch showed |
| `checks/turmoil/fleet.py` | Reads mainline after each guess | STRICTER | That narrows the excuse above |
| `checks/turmoil/operator.py` | Notes whom it revoked | SAME | It runs the same commands |
| `testing/model/src/review/acting.rs` | The operator names saves, unless the hold is for deletions | SAME | It follows the documented command, and what it names is judged exactly |

## A later change

`test_only_a_save_on_a_branch_excuses_a_wait_for_it` still gave the stricter rule of `checks/rules/health.py` a save that had ended well, and so had merged its branch. Its save now has an unknown outcome, and its four cases keep their verdicts.

## The three checks that hid faults

| File | What it requires now | What that showed |
|---|---|---|
| `testing/simulator/src/review.rs` | A plain `reject` takes every deletion of a save that passes the limit alone. The saves come from the crew's model | Nothing |
| `testing/model/src/review/record/commands.rs` | The reference documents the refusal, which must name a commit of the run that does wait for other work | Nothing |
| `testing/model/src/actions/files.rs` | At every import, the commit of a stamped, undoubted cell that agrees with other work, unless the file has had that value before | [F3100](bugs/F3100-a-revert-took-an-agreeing-edit-of-a-second-import.md) |

The judge of taking back crashed in about one story of 100, since [deleting a piece of an uncommitted split](bugs/L2220-an-equal-split-hid-the-deletion-of-a-piece.md) makes a commit that it did not know. It now judges those stories, and fails any other save that makes a commit.

## Not read

New files, tests that were only added to existing Rust files, and the product's changes other than `73bedfcd`.
