# S85. A cherry-pick lost one of two sides that a provisional key showed already

**Found by** the crew model.

**How it showed.** By field, a crew picked a commit that had opened a conflict, onto a branch that showed the same two sides. Mainline kept only one of them.

**Cause.** Values that a branch may be wrong to show are committed as joins. Both went into one commit, which has one write for each key.

**Fix.** Each further side of a key takes a commit of its own. `undo` of such a pick withdraws only the last of those, so the other sides stay.

**Test.** `a_pick_keeps_every_side_that_a_provisional_key_showed_already`, in the crew model.
