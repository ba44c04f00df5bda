# F368: A piece was split twice over

**Found by.** The random histories of splits, joins, undos, reverts and resolutions.

**How it showed.** Two rival splits both had a piece 7E, and one crew had joined its own with 8. While the conflict was open, 7E showed and could be split. Both changes of it then stood, whichever side won.

**Cause.** The new split was recorded as following the join, though it is a rival of it.

**Fix.** `supersede` refuses such a piece until the conflict is resolved. A check-in records it as a rival.

**Test.** `histories_that_once_lost_or_doubled_land`, in `larchdb/tests/land/any_history_of_splits_keeps_the_land.rs`. `a_checked_in_split_of_a_piece_that_a_rival_has_joined_conflicts`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
