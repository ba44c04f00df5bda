# S61. Two rare histories end with a needless side, by field

**Open, and not traced.** Neither loses a write. Whether Larch or the oracle is wrong is not settled.

**Found by** the crew model, in 12,000 fresh histories.

| Seed | What meets | The end |
|---|---|---|
| 72003169 | Two reverts around an edit that is written off | Two sides, though no field is in dispute |
| 72101728 | A revert, a text over a record, and an `undo` on a restored van | A side has a field that had been replaced |

**Tests.** `reverts_around_a_written_off_edit_leave_no_needless_side` and `a_restored_vans_undo_brings_back_no_replaced_field`, in `crates/model/tests/rare_meetings_end_right.rs`, are expected to fail.
