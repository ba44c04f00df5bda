# The checks that changed with the fixes at the limits

A second reader, a model that wrote none of these changes, read them and ran nothing. It judged every test, check, model and fixture that was modified or deleted from `e8a3fdff` to `959986ff`.
A check must go by what the user did, never by what Larch recorded, and a wrong check may be replaced only by one as strict.

## Checks that could hide a fault

| File | Verdict | Reason |
|---|---|---|
| `testing/model/src/actions/files.rs` | **HIDES**, in part | It now requires an agreeing edit's commit at every import, which is stricter. But it takes the export's value for the one that the edit replaced, because Larch does, where the crew had replaced its last import. A needless conflict with the crew's own earlier edit could pass. One story with whole values showed none, and nobody has tried a table's fields. Go by `file.saved` again. It also still excuses a value that the file has had before, which a revert loses. That is now [an open bug](bugs/F3100-a-revert-took-an-agreeing-edit-of-a-second-import.md) with a script |
| `checks/open_bugs/second-copies-fail-a-python-transaction.py` | HID, and is mended | `python/tests/test_a_full_van_takes_a_transaction.py` stopped at the first recovery, so a failure on a later day would have passed. Since `623b293f` it requires all 24 days, and reads each photo back |

## The independent checker of clients' records

This checker is not in the repository. A test claimed that its rules `wipe` and `lost` are wrong, and changed a copy of it.

| Part | Verdict | Reason |
|---|---|---|
| The original | Wrong, as claimed | The two rules are sound, but the operator that it plays is not. That one records all of a commit's deletions as rejected, and then accepts what is left. A [plain `reject`](../docs/reference/review.md#a-plain-reject) takes only the saves that pass the limit alone, if there are any. So of saves that delete 34 and 6 keys, with a limit of 30, the operator itself lets 6 in, and the rules blame Larch |
| The copy | **HIDES** | Its rules are unchanged. But after each plain or narrowed `reject`, its operator names every deleting save, so a `reject` that takes too little would pass. Record as rejected just what the reference promises, and name only the other saves. The simulator's `check_wipes_are_rejected` would catch a plain one that spares part of a large save |

## Models, judges and promises

| File | Verdict | Reason |
|---|---|---|
| `testing/model/src/review/record.rs` | LOOSER BUT RIGHT | Taking back a rejected write no longer counts towards a limit, since it changes nothing ([R2030](bugs/R2030-an-undo-of-a-rejected-renumbering-was-held.md)). `has_cause` still allows holding such an undo, so only that bug's script forbids it |
| `testing/model/src/review/record/commands.rs` | STRICTER | A refused run must name a later commit that really waits |
| `testing/model/src/oracle/entry.rs` | LOOSER BUT RIGHT | A revert must now take the write of an undo that uncovered one of its saves ([R2368](bugs/R2368-a-revert-left-a-save-that-an-undo-had-uncovered.md)). The old rule required the bug. It allows either result if the write may be a put-back, or is another member's on a van |
| `testing/model/src/notebook.rs` | LOOSER BUT RIGHT | It allows either result too if the crew saved that key again before a seal. A revert that took a retyped value would pass here, but the bug's own test and the judge of taking back forbid it |
| `testing/model/src/actions/taking_back.rs` | LOOSER BUT RIGHT | It notes such undos from the crew's moves. A second revert is allowed of a commit that has one, even if the first revert took it |
| `testing/model/src/oracle/mod.rs` | SAME | It only carries that note |
| `testing/model/src/witness.rs` | SAME | Likewise |
| `testing/simulator/src/review.rs` | STRICTER | A plain rejection must take every deletion of a save that passes the limit alone |
| `testing/simulator/src/model/branch.rs` | STRICTER | It notes each save's deletions for that rule, from the crew's saves |
| `checks/taking_back/judge.py` | LOOSER BUT RIGHT | It follows R2368, by the story's own writes. It allows either result if one of those saves is a put-back or was named before, where it used to require the bug |
| `checks/taking_back/player.py` | LOOSER BUT RIGHT | A revert may also name that undo's commit, and no other. A save may make a commit only if it deletes a piece of an uncommitted split, as the reference says. The player used to crash there |
| `checks/scenarios/__init__.py` | STRICTER | Two more turmoils run in CI |
| `checks/README.md`, row 106 | LOOSER BUT RIGHT | The reference already kept accepted and merged commits from a refused bundle. No check changed |
| `checks/README.md`, row 160 | LOOSER BUT RIGHT | The reference already allowed `--keep-mine`. The row now also promises that JSON Lines rows need an option to bring a key back |
| `checks/README.md`, row 308 | LOOSER BUT RIGHT | The design already had both exceptions. But "unless the commit says" goes by Larch's word, and the row should name the causes: an earlier release, damage or a full disk. The rule `history_has_every_save` has no such excuse |
| `checks/open_bugs/lib.py` | SAME | A server can have peers |
| `crates/larchdb/tests/fixtures/protocol/messages.txt` | SAME | Three messages changed and five are new, all in protocol 4, which no release speaks |

## Deleted scripts of `checks/open_bugs`

| Script | Replaced by | Verdict | Reason |
|---|---|---|---|
| `a-van-resolves-old-splits-that-share-a-child-and-loses-land.py` | `a_van_cannot_make_that_choice_and_is_told_so_once_a_depot_has_seen_it` | LOOSER BUT RIGHT | The script would still fail, since the van neither refuses nor brings the lot back at once. [It cannot know](bugs/L2396-resolving-old-splits-that-share-a-child-lost-land.md), and the reference says so. The test requires the conflict to be open after a sync, and no land to be lost |
| `a-van-stays-on-a-path-that-stalls-each-link.py` | `a_vans_download_leaves_paths_that_crawl` | LOOSER BUT RIGHT | It allows 14 links on two bad paths, where the script allowed 5 on one. [Each trial doubles the count](work-outlasts-a-link.md#paths-that-crawl) for the next. It adds a deadline that the bug missed, and four more faults |
| `a-device-uploads-all-that-its-undo-restores.py` | `it_uploads_none_of_the_values_that_it_takes_back_to` | STRICTER | 100 bytes a record, down from 222, and reverts too |
| `a-filter-that-hides-one-feature-deletes-it.py` | `a_layer_that_was_read_through_a_filter_deletes_nothing_unasked` | STRICTER | The refusal must name the key. `test_working_copies.py` has it with GeoPandas |
| `a-late-split-overrules-a-deletion-unasked.sh` | Seed 301255 in `test_land_stories.py` | SAME | The judge of land is unchanged |
| `reverts-beneath-a-later-split-lose-a-lot.sh` | Seed 301989 there | SAME | Likewise |
| `a-new-depot-lets-a-refill-through.py` | `they_do_on_a_depot_that_was_cloned_after_the_revert` | SAME | The refill must be held |
| `a-refill-in-two-bundles-passes-review.py` | `the_parts_of_a_refill_count_together_and_with_the_days_other_edits` | STRICTER | It tries both sides of the limit |
| `a-new-device-imports-a-buried-file-again.py` | `though_eleven_thousand_later_files_have_buried_it` | STRICTER | Newer files must also still pass |
| `a-van-brings-back-a-deleted-piece.py` | `a_piece_whose_deletion_a_van_has_kept_stays_deleted` | STRICTER | It requires one exact map |
| `a-van-takes-a-deletion-for-a-renumbering.py` | `a_van_tells_its_own_deletion_or_edit_from_a_renumbering_and_leaves_those_of_others` | STRICTER | Each van has one right answer |
| `a-wave-of-joins-hides-a-member-from-a-far-depot.py` | `joins_that_never_pause_are_passed_on_too` | STRICTER | The far depot may be two seconds behind, down from ten. The test does not go on to revoke |
| `only-its-last-depot-can-mend-a-device.py` | `a_depot_that_never_served_it_mends_its_slice` | STRICTER | The device must also verify, and equal the depot's slice |
| `a-limited-crew-cannot-split-a-lot-whose-parent-lay-outside.py` | `a_limited_crew_splits_a_lot_whose_parent_it_may_not_know` | STRICTER | It also checks the map, and that the parent stays secret |
| `a-revert-leaves-a-save-that-an-undo-uncovered.sh` | `a_revert_takes_the_saves_that_an_undo_uncovered_but_no_value_that_was_typed_again` | STRICTER | It runs on a van too, and a retyped value must stay |
| `a-trial-policy-elsewhere-stops-the-real-restore.py` | `a_trial_policy_beside_the_running_depot_does_not_hold_up_a_real_restore` | SAME | The script's depot was running too |

## Tests that changed

| File | Verdict | Reason |
|---|---|---|
| `checks/tests/test_working_copies.py` | LOOSER BUT RIGHT | A rewritten layer that lacks one feature [now needs `--force`](bugs/F2061-a-filtered-layer-deleted-800-lots-unasked.md). The test requires that refusal and the same counts, but a second, needless cause of refusal would pass |
| `a_purge_destroys_just_what_it_should.rs` | LOOSER BUT RIGHT | One test stops its server. It required the file to be there once the volume was back, though a server rightly finishes the purge then |
| `crates/sync/src/sync/commits/backpressure.rs` | LOOSER BUT RIGHT | The inbox takes four seconds of merging, up from two, as `docs/design/links.md` says. The tests are as exact as before |
| `a_served_van_follows_beneath_its_saves.rs` | SAME | It deletes the same feature from a layer of two, since emptying a layer needs `--force` |
| `a_file_replaces_only_what_its_writer_saw.rs` | STRICTER | `confirm_deleting` requires that one refusal before it forces. The case of a layer with no extent went with the code that read the extent |
| `a_working_copy_saves_just_its_edits.rs` | STRICTER | It uses `confirm_deleting`, with the same results |
| `a_working_copy_keeps_the_last_copy_of_work.rs` | STRICTER | A refusal takes the place of a note |
| `a_decision_names_its_writes.rs` | SAME | One test moved to `a_refill_counts_as_overwrites.rs`, with the same cases |
| `a_devices_commit_keeps_one_id.rs` | SAME | A setup became a function |
| `a_van_or_a_device_never_guesses_a_lot.rs` | STRICTER | One more case |
| `any_depot_takes_a_devices_work.rs` | STRICTER | A test that was expected to fail must pass |
| `joins_hold_no_work_up.rs` | STRICTER | It checks after each join |
| `the_protocol_keeps_its_bytes.rs` | STRICTER | It fills the new messages |
| `checks/tests/test_land_stories.py` | STRICTER | Nine more seeds |
| `checks/tests/test_work_is_taken_back_as_named.py` | STRICTER | Two more seeds |
| `checks/tests/test_short_stories_end_right.py` | STRICTER | Two more scripts |
| `checks/tests/test_the_follower_resumes_in_any_locale.py` | STRICTER | It also starts from an empty table |
| `a_member_dials_every_depot_it_knows.rs`, `no_wait_lasts_for_ever.rs` | SAME | Another type of lock |
| `lies_about_history_merge_the_same_everywhere.rs`, and the `mod.rs` files | SAME | Only visibility and new modules |

These only gained tests, and so are STRICTER:

- `a_depot_works_before_its_history_comes.rs`
- `a_files_edit_ends_as_a_commits_would.rs`
- `a_files_split_drops_no_edit.rs`
- `a_full_disk_can_be_collected.rs`
- `a_new_depot_answers_as_its_source.rs`
- `a_number_stands_for_one_lot_at_a_time.rs`
- `crates/core/src/replica/group/tests.rs`
- `decisions_reach_every_replica.rs`
- `held_work_stays_held_until_it_is_decided.rs`
- `links_that_drop.rs`
- `monitoring_tells_the_truth.rs`
- `old_splits_lose_no_land.rs`
- `revoked_keys_stay_out.rs`
- `small_commits_come_in_batches.rs`
- `watches_and_proofs_cover_conflicts.rs`
