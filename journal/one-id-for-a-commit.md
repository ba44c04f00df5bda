# One id for a device's commit

A device names its ledger only by hash. In 0.3.0, if a depot lacked that ledger, the device saved its edits again under new ids. Reverts, rejections and corrections then found only some
of the copies. That caused most of V201 to V217, and each patch bred another bug.

## The rule

**A commit keeps one id, and a device leaves its mainline only if every depot lacks it.** The commit then merges on a [footing](../docs/design/restores.md#footings), under rule 8.

## Rivals

A small model played 3,000 histories with splits, restores, destroyed depots and wrong revocations. These went wrong:

| Rule | Lost a value | Hid a save | Endless commits | Stuck | Depots differ | Needless side |
|---|--:|--:|--:|--:|--:|--:|
| Saving again | 40 | 114 | 211 | 15 | 0 | 54 |
| Only wait | 0 | 0 | 0 | 334 | 0 | 0 |
| Go by height and old values | 180 | 0 | 0 | 0 | 0 | 0 |
| Depots choose among the copies | 37 | 112 | 211 | 15 | 0 | 60 |
| Footings that no commit records | 0 | 0 | 0 | 0 | 21 | 31 |
| **Footings under rule 8** | **0** | **0** | **0** | **0** | **0** | 34 |

## Two ways in which depots diverged

`lies_about_history_merge_the_same_everywhere.rs` found both in the first version, where about one history in twenty diverged or read wrongly by date.

- A step searches only for the writers that its commits had not seen, since nothing has seen a new commit. A late footing brings back a commit that others *have* seen. A write in its ledger can
  then stand, where the latest writes are of 0.1. So a footed commit's keys are settled from all their writers. That ended every failure but one.
- The index of words pairs a commit only with those that it had not seen, since no real ledger holds a commit that names its own maker. A false footing can. So a footed commit is paired with all of its author's.

## What it costs

- **Availability.** During a split, a device that reaches only the other depot gets no news, and its newest saves may stay on its own disk. If a depot dies with ledgers that it never shared, its devices wait until it is revoked.
- **Conflicts.** After a loss, an edit conflicts with what others wrote to that key since the footing. A commit of 0.3.0 has no trail, so its footing has only the device's own commits.
- **Speed.** Each footing is one more commit, and its keys search the whole index. A device that meets a depot which lacks its mainline offers the ids of all its commits, and by bundle the commits themselves.
- **Formats.** A device's ledger has a trail of up to 1.5 kB. Depots ask each other for ledgers, by link and by bundle. A 0.3 depot holds a footing back, and a step of the upgrade lists it. So 0.3 refuses a store that this release has opened.

## What was searched

`larch-model --devices` played 20,000 histories from seed 2,000,000, and none went wrong. After one more change to the inbox's order it played 6,000 from seed 3,000,000. One had a needless side, and is a test that is expected to fail.
`larch-sim --devices` ran 1,000 seeds from 5,000, and found [V228](bugs/V228-a-sound-reply-was-called-damaged.md). The simulator's devices still make no reverts, and their values never recur.

From seed 10,000,000 the model restores devices too. Of 20,000 such histories none lost a value or was stuck. One had a needless side that the model does not excuse, and is a second test that is expected to fail.
Both come from a footing that cannot prove what the device had seen. No fix was tried, since the rival that goes by old values lost data.
