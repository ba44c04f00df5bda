# S350. `undo` refused a put-back in another spelling

**Found by** the crew model, at seed 601000011, once a refusal needed a cause that holds.

**How it showed.** By field, a crew saved a record's earlier value in its own spelling, and committed. `undo` then said that other work had changed the key.

**Cause.** The put-back restores the earlier text, and `undo` compared texts.

**Fix.** It compares as the fleet merges, and so by value.

**Test.** `a_put_back_in_another_spelling_can_be_undone`, in `testing/model/tests/spellings_make_no_conflict.rs`.
