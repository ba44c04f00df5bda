# N20: fixed limits met a long history

Found by an earlier review, by reading. Each row but the bundle's was reproduced by its test, with the fix left out.

| How it showed | Cause | Fix |
|---|---|---|
| A link to a depot ended once 1,048,576 commits were wanted from it, as by a clone | The limit on offers also counted what the replica wanted for itself | It applies only to vans. A depot is trusted with far more |
| Every `gc` failed on a depot that had served a large clone. With the limit on a batch scaled down from 256 MiB to 4, 50,000 records did it | One batch removed a record for each commit | `Batch::take_if_long` commits such work in parts. So do accepting another depot's commits, and a clone that starts again |
| `bundle apply` would refuse about 240,000 new commits | One batch | It stores 1,024 at a time, since the fixes to custody |
| A disk image was not recognised if 100,000 commits had followed its original's last | The search stopped there | It goes back to the asker's own height |
| A revert on a cloned depot searched every commit's change | A clone had no runs of the index | It makes them before it finishes, for 1,024 commits each |

A clone's runs have a table of their own, because the others are named by the numbers of mainlines, and a clone has had only one.

**Cost.** A depot's clone reads its history once more, and stores 4 to 6 bytes for each edit, as other depots do. A greeting from a
replica that has uncommitted saves reads the ledger as far back as that replica has been away. A depot that was cloned by an earlier
release gets no runs.

**Tests.** `crates/larchdb/src/tests/long_histories_meet_no_limit.rs`.
