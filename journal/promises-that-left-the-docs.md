# Promises that left the docs

The rewrite of the docs for 0.4.0 dropped promises with no upgrade step, so nobody could tell whether Larch still kept them. An independent reading listed those, and nine places where pages disagreed. An independent test listed 13 false sentences.

We tried each on real processes, or found the test that holds it. The tests that are named here were not run again for this page. Larch kept every promise that we tried, so the fault was in the docs.

## Dropped promises

| Promise | Evidence | Now in the reference under |
|---|---|---|
| A wipe never merges without its rejection | Watches on two linked depots showed no change through a rejection. See also `accepting_the_rest_of_a_wipe_waits_for_a_retired_depots_rejection` | Review |
| A returning van cannot bring purged bytes back | A van was restored with its undelivered file after the purge. After its sync, neither disk had the bytes | Attachments |
| Attachments travel after edits | Behind a 20 MiB file at 500 kbit/s, edits crossed both ways in 1.1 s | Attachments |
| `init` and `clone` leave a damaged replica alone | With no `head`, and with a cut log, both exited with 8 and the segments were unchanged | Repair |
| Every command warns of lost saves | Six commands warned, until one `sync` had exited with 8 | Repair |
| A token cannot admit members or write elsewhere | HTTP has no route to invite, clone or back up. The token's file has mode 600 | HTTP |
| A revoked or foreign replica gets no reply | `--reply-to` exited with 6, and wrote no file | Bundles |
| A damaged seed is refused | A flipped bit gave exit code 4. See also `a_seed_with_a_damaged_or_missing_node_leaves_no_store` | Bundles |
| Unmoved vertices keep their text | `a_geometry_changes_only_where_a_vertex_moved` | File formats |
| A check-in deletes no feature that its file never showed | A forced check-in deleted five lots, and left one that had arrived since | Working copies |
| A split that has lost a parent cannot be chosen | The rule has changed. Such a change now falls at once, so no conflict is left to offer it | Splits and joins, with the new rule |
| `merge crew/NAME` refuses work that would be held | It exited with 4, and gave the reason | Review |
| A device takes no older mainline from a van | It kept its newer value. With no work to send, its `sync` exits with 0 and a note, where the docs said 7 | Devices |
| A certificate with an unknown restriction is refused | `one_that_is_not_enforced_is_never_issued_or_ignored` | Devices |
| Edits that are saved again undo no correction | `corrections_hold_although_the_van_has_saved_that_commit_again` | Repair |

Three promises had really become weaker. The changelog of 0.4.0 already gave the price of the single fsync, and the reference now does too. That changelog now also says that a van needs a device's exact mainline, and that the stricter of two policies wins. A trial showed each of those two.

## Pages that disagreed

| Subject | Outcome |
|---|---|
| What 0.4.0's `reject` keeps, copies of depots' commits, refused dates, a full van, and the time to fail over | The changelog claimed too much in all five. It now has each exception |
| Rows 106, 160 and 308 of the checks | Each lacked an exception that the reference or design gives. Only the wording changed |
| "A revert cannot be undone" | A depot did cancel a crew's revert, and the docs say so. The help's "for good" is a known issue |

## False sentences

| Sentence | Outcome |
|---|---|
| No open bug loses data | Already replaced |
| A check-in is refused if the replica lacks the file's work | True now |
| A new key or outline conflicts with any concurrent edit | True now for another crew's renumbering. A file that moves an outline still merges with a field that its van has synced, [on purpose](edits-in-files.md), and conflicts otherwise. The docs now say so. The changelog had said that the order never matters |
| A second `resolve` settles the lineage | Still false with the same `--author`. `--side` works, and the docs say so |
| Delete a leftover | True now: `verify` no longer names the good lot |
| Save one side under another key | Already removed, with its bug |
| `resolve --author` works on any replica | Still false for a side that a check-in has just met. The manual says so |
| `cherry-pick` saves the reverted work again | True now, for a split and after `revert --prefix` |
| `undo` names the commit to revert | The message warns of the commit's other saves, and now so does the manual |
| A crew's own correction conflicts with nobody | True now for an undone split |
| `revert --key` brings back a deleted record | It is refused for a split lot, and for a depot's own put-back. The runbook now allows for both |
| A malformed geometry is refused | Already corrected, and the import names it |
| Do not `--overwrite` records that crews edit | The manual now covers new editions. The refusal's advice is a known issue |

## Depots in a line

The design said that not every pair of depots needs a link. That holds for merging, but a depot takes a device's mainline for lost only when each other depot has told it so directly.
We restored three depots in a line, and the device's work waited until the two ends were linked. The ten minutes that `status` promises had not begun. The docs now require every pair, and the message is a known issue.
