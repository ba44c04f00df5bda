# S56. By field, a deletion that had been put back was a side against a write that never showed it

**Found by** the crew model, at seed 60008450 with `--with fields,revert,write-offs`.

**How it showed.** One crew deletes a record and undoes that. Another, out of touch, deletes it and makes it again, takes the mainline that has the first deletion, and edits a field.
The record ended with a needless side. Nothing was lost.

**Cause.** A put-back is a side against any write that built on what it withdraws. The edit counted as built on the deletion, which lacked the field just as the shown record did,
although its branch hid that deletion.

**Fix.** Under rule 2, a write has built only on what its branch showed. No release has had that rule, so no stored commit changes its meaning.

**Test.** `a_put_back_deletion_is_no_side_against_an_object_made_inside_a_new_record`, in `testing/model/tests/rare_meetings_end_right.rs`. It also pins that a record made over the deletion itself still conflicts.

**Three other seeds were faults of the model.** In seed 70000580 it expected the wrong side to be restated for a table's cell. Seed 60001153 looked like a lost write, but the model had booked the save to an empty report that reached the branch with it. In seed 52000331
the oracle kept a reverted creation for an edit that rests on it only by way of a written-off commit, which no depot can tell. Each is now a known history.
