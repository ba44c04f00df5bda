# M2118. By field, an unchanged save of a provisional record disputes other fields

**Found by** an independent test under load.

**How it shows.** A van has guessed a record after a revert, and a program saves it as it stands. Another crew's edit of a different field then becomes a conflict. One side has all the edits, so nothing is lost.

**Cause.** A commit holds only what differs, so that save is committed as a join. A join speaks for every field, as in [S206](S206-a-resolved-pick-disputed-other-fields.md).

**Open.** A fix was designed and not built. Under a new rule, such a write would have the mark `restate` and count as made on its own new value, so that it writes only the fields which its branch had guessed wrongly.
Picks and files use the same path and must stay joins, and the crew model's oracle requires each such join to stand whole, so both would have to change with it.

**Test.** `an_unchanged_save_of_a_provisional_record_disputes_no_other_field`, which is expected to fail.
