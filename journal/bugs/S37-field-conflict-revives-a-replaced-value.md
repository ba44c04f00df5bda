# S37. By field, a conflict brought back a value that both crews had replaced

**Found by** an audit. The oracle had allowed it, and e7d3cb9 has it too.

**How it showed.** One crew changed a record's owner, committed, and changed its use. Another changed both. The conflict had a third side with the first use, and reads gave that one.

**Cause.** Each write that was latest in a disputed field made a side, and kept whatever it had found in the other disputed fields.

**Fix.** Rule 2. In a dispute that it is no party to, a side takes the value of a party: its own crew's, or else one that agrees with it, one that had seen it, or the newest.
The rule applies once any party to a dispute names it, so a conflict among earlier commits keeps its sides.

**Tests.** `no_side_has_a_value_that_was_replaced`, and `a_conflict_of_older_commits_keeps_its_sides`. The oracle now judges every field of every side, unless a deletion is among the sides.

**Cost.** Fleets that merge by field upgrade depots first, as for rule 1. Choosing a crew's side may now choose another crew's value in a field that the first never wrote. It used to drop all of theirs.
