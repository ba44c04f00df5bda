# S170. An older line of a key's history lacks a side

Mainline loses nothing. Release 0.3 does the same.

**Found by** the crew model, at seed 180024655.

**How it shows.** A van and its copy both put a write back, and the key comes into conflict. Merging by field is then switched on, and a row joins the conflict.
Mainline has four sides. Once a later write arrives, the row's line gives three, and is not called provisional.

**Cause,** from reading the code. `Merges` takes a write that had seen all earlier ones to have left just what it wrote. But this one has the key settled by field for the first time, which makes a put-back a side.

**Fix.** A depot works out the line of the first write by field, if that leaves a conflict.

**Test.** `a_join_by_field_has_a_line_with_every_side`, in `testing/model/tests/a_keys_history_is_true.rs`.
