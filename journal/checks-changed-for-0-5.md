# The checks that changed for release 0.5

A second reader, a model that wrote none of these changes, read them and ran nothing. So it tested none of the mends that it advised.
It judged every test, check, model and judge that changed after `74f3348b`, three earlier changes, and the mended copies of the independent checkers.
A check must go by what the user did, never by what Larch recorded, and a wrong check may be replaced only by one as strict.

## The independent checkers of clients' records

These are not in the repository.

| File | Change | Verdict | Why |
|---|---|---|---|
| `crew.py` | A plain `reject` is recorded as taking only the saves that pass the limit alone. The operator then names the other saves | HID, and is mended | The original was wrong: [a plain `reject`](../docs/reference/review.md#a-plain-reject) leaves the smaller save, and that operator then accepted it. But the reference also says that the other deletions stay held. Say that Larch merges the 6 deletions of a wipe of 34 and 6. The second `reject` is refused as "has merged already", which counts as a usual error, and the rule `held` allows 30. So the run passes, where the original failed. Record the plain `reject` with all the deletions, as before, and keep the second one, which names only the smaller saves. The copy now does that, so it requires the same end as the original |
| `outside_check.py` | A pick on a van may replace a side that another crew kept | LOOSER BUT RIGHT | The old check followed writes but no picks. The excuse needs a checkpoint after the choice, and then a read that showed the picker exactly the kept value. It never covers a depot, the keeper's van or one side of two. [The reference](../docs/reference/undo.md#revert) says "A van cannot see that another crew changed a key and then changed it back". The known issues list that among the limits that can lose data, so a run with no breach does not show that it never happened. Count the excused picks |
| `outside_check.py` | An HTTP wait may answer `not_reached` | SAME | It counts as the old answer `reached: false` did, and [the reference](../docs/reference/switching-off.md) gives 504 for it. Other refusals are treated as before |
| `spot_checks.py` | `put`, in place of `status`, must be refused while 0.1 has the replica open | LOOSER BUT RIGHT | The changelog says "A command that only reads no longer upgrades an earlier release's replica or backup". The refused upgrade is tested as before. The new `status` no longer runs on that open replica, so run it too, before the old one |
| `load.py` | A relayed van's path to the depots is opened before each try at a clone | SAME | Cuts stay in force, and no rule or count of tries changed |

## The independent judge of taking back

A wrapper, which is not in the repository either, adds three readings to it. The judge was wrong in each case, but two of the excuses were at first wider than their reasons. Both were then narrowed as advised, and read again.

| Reading | Verdict | Why |
|---|---|---|
| A deleted piece may be a side against its deletion, once its split is reverted | HID in part, and is mended | [The reference](../docs/reference/splits-and-joins.md#reverting) promises a conflict there, and the key has no other value to show. But the excuse covers every value that the reverted commit gave that key, even one that had been rejected. So [R3241](bugs/R3241-a-rejected-value-was-a-side-against-a-deleted-piece.md) would pass if the slip were in the split's own commit. Leave out the writes that a rejection had named, and the deletions whose crew had heard of the revert |
| A crew that has heard of a split's revert may delete the parent | LOOSER BUT RIGHT | That deletion is new work, and no half of the split. The excuse goes by the crew's own syncs and saves. The pieces must still be gone, and the parent must have come back at the revert |
| While depots are apart, a put-back to a rejected value may cancel unreviewed | HID in part, and is mended | A depot cannot hold work for a rejection that it has not heard of, and [that commit stays merged](../docs/reference/review.md#with-several-depots). But the excuse covers every commit that was unmerged at that time, for good. So a put-back that was still held, and then merges unreviewed after the depots have met, would pass and drop a meant value. Excuse only the commits that a depot had merged before they met |

## The repository's checks

| File | Change | Verdict | Why |
|---|---|---|---|
| `checks/tests/test_land_stories.py` | Seed 714026 moved here from `rare-stories-of-splits-lose-land.sh` | HID, and is mended on depots | The crew's deletion was still dropped, and no side showed it. `resolve` only said so afterwards, and the judge excuses any key that a note names. [The reference](../docs/reference/splits-and-joins.md#resolving) promises a conflict between a parent that comes back and its deletion. Since `231c18e2` a depot makes that conflict, and two tests require it. [A van still cannot see such a deletion](bugs/L3004-rare-stories-of-splits-lose-land.md) |
| `checks/tests/test_land_stories.py` | Seed 711381 moved here in `88077fff`, and five more in `dad1e0f5`. Thirteen are new | STRICTER | Each must now pass, each came with a fix, and the judge and the stories are unchanged |
| `checks/open_bugs/rare-stories-of-splits-lose-land.sh` | Two open seeds are new | STRICTER | Every seed that left it is in that test |
| `checks/open_bugs/a-van-shows-a-reverted-piece-again.py` | Replaced by `reverting_the_deletion_of_a_reverted_piece_does_not_show_that_piece` | STRICTER | It has the same steps, and requires the whole map where the script read one key |
| `python/tests/test_a_full_van_takes_a_transaction.py` | `d2fc6c2e` raised the guard against a hang from 400 s to 1,500 s | LOOSER BUT RIGHT | The guard was set when the test stopped at the first recovery, and it now plays all 24 days. The bug was a failed save, and no time is promised. A hang still fails, but a stall of 50 s on each day would pass. Nobody has recorded why a day took 12 s under load |
| `testing/simulator/src/main.rs` | The new mode `--busy` has the nights' guard of 600 s against a hang | SAME | No existing mode's guard changed |
| `checks/mixed_stories.py` | It replaces the scripts of U2146 and U2147 | STRICTER | It has the same steps, by the new guide. Both stories now require the old side's work, the device's save and its news, and each night's copy must leave nothing behind. `carry_forward` runs `integrate`, which the guide does not, so it does not show that a serving depot merges that work by itself |
| `checks/mixed_stories.py` | It replaces the script of U2149 | SAME | It requires each key by name, where the script required their count, so only a stray key would pass. Like the scripts, it is not part of CI |
| `checks/mixed_fleet.py`, `checks/upgrade.py` | `serve` and `make_parser` became functions | SAME | The steps and rules are unchanged |
| `format_3_still_opens.rs` | Six tests also run on a stored fleet of 0.5 | STRICTER | Every assertion on 0.4 remains, and no old fixture changed |
| `release_0_5_still_opens.rs`, `a-full-folder-of-steps-ends-deltas.sh` | New | STRICTER | They replace nothing |
| `checks/README.md`, rows 149 and 168 | Only a command that can write upgrades. A device delivers whenever it is upgraded | LOOSER BUT RIGHT, and STRICTER | The changelog states the first. The second promises more |
| `checks/open_bugs/a-revert-takes-a-value-that-a-file-had-before.sh` | Replaced by a case of `so_does_one_in_a_file_that_has_been_imported_before` | HID in part, and is mended | The script required the value and no conflict. The test only required that the key `holds` the value, so a needless conflict with the crew's earlier import would have passed. Since `05f83182` it requires a settled value |
| `a-pick-overwrites-an-earlier-pick-that-changed-nothing.sh` | Replaced by `a_pick_that_changes_nothing_is_still_a_write_that_an_older_pick_disputes` | STRICTER | It requires both sides, also by field |
| `a-split-keeps-a-sale-that-was-reverted-meanwhile.py` | Replaced by `a_split_conflicts_with_the_revert_of_a_sale_that_it_was_made_on` | STRICTER | It requires the conflict, and the right map after each choice |
| `a-van-takes-a-pieces-deletion-for-its-parents.py` | Replaced by `the_deletion_of_a_piece_that_two_crews_made_alike_does_not_pass_for_its_parents` | STRICTER | The van must refuse, and the depot's choice must give one exact map |
| `a_number_stands_for_one_lot_at_a_time.rs` | A test that required a note about a dropped deletion became two that require a conflict | STRICTER | They also check the map after each choice |
| `checks/taking_back/player.py` | No save may make a commit | STRICTER | The excuse for deleting a new piece is gone |
| `checks/tests/test_land_stories.py` | Seven more seeds | STRICTER | The judge is unchanged |
| `testing/model/src/actions/files.rs`, `notebook.rs` | An agreeing edit replaces what the crew last imported, and a value that the file had before counts as an edit | STRICTER | It goes by the crew's file again. Only a cell that is back as it was exported is excused, and that is [an open bug](bugs/F3100-a-revert-took-an-agreeing-edit-of-a-second-import.md#what-stays) with a script |
| `testing/model/src/actions/files.rs` | An agreeing deletion needs no commit if the table has lost every stamped row | LOOSER BUT RIGHT | Such a file [has no stamps](../docs/reference/formats.md#files-with-no-stamps), so nothing shows what its writer saw. The model already took it for no export, by the file's rows alone |
| `conflicts/false_names.rs` | A false name in a commit of format 1 must be held, where a test that was expected to fail wanted the signer's name | LOOSER BUT RIGHT | Old commits must merge as they did, so the name cannot be changed. [The reference](../docs/reference/review.md#what-is-held) promises the hold, and the test requires it with review off. Five tests are new |
| `rare_meetings_end_right.rs` | Three new tests are expected to fail | STRICTER | They replace no passing test, and the known issues describe them |
| `fixtures/protocol/messages.txt` | `News` has one more field | SAME | That is protocol 4, which no earlier release speaks |
| `checks/open_bugs/a-device-refreshes-away-a-save-that-a-restore-lost.py` | It now shows the device's own file, which is still open. The depot's file went to `nor_a_plain_save_that_a_restored_depot_has_lost` | **HIDES**, in part | The old script cloned its device after the restore. The test's device and the control's are older, so a clone that is not told of the restore would pass, and could replace a save's last copy. By reading, the fix covers that clone. Keep the old script as a test that must pass |
| `false_commits_never_block_mainline.rs` | One test accepts its forged commit | SAME | A depot now holds that commit, as the reference says. The huge label must still merge and travel |
| `checks/tests/test_land_stories.py`, `rare-stories-of-splits-lose-land.sh` | Seeds moved with later fixes, and more are listed as open | STRICTER | The judge is unchanged. The script fails if any one seed does, so it would not notice that another had been fixed |
| `fixtures/protocol/messages.txt` | A hello and a slice each have one more field | SAME | Both are in protocol 4 |
| `links_that_drop.rs`, `no_wait_lasts_for_ever.rs`, `an_absent_volume_is_an_error.rs`, and the tests of review | They only gained tests | STRICTER | No assertion changed |

## After the reading

As the reader advised, the first story of a device after a restore is back, unchanged, as `checks/tests/a-device-cloned-after-a-restore-keeps-a-files-rows.py`, and it must pass.
The fix that replaced `a-split-keeps-a-sale-that-was-reverted-meanwhile.py` was undone, so that script is again expected to fail. The stored fleet of 0.5 was made again. The reader saw none of these.
