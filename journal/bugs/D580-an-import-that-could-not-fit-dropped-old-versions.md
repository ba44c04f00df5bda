# D580. An import that could not fit dropped old versions

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** `main@evening` was gone from a van whose disk was 2% used.

**Cause.** Old versions gave way however little that could free. And the collection after a failed save judged the disk while that save's garbage still filled it, so it dropped the evening and the steps for `undo`.

**Fix.** Old versions stay if the job seems to lack over four times all that is stored. A disk that may be tight only from garbage is collected before any history is judged.

**Cost.** `gc` collects twice on such a disk.

**Test.** `old_versions_stay_if_their_room_could_not_help`, for a save and for an import.
