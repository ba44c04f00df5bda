# F651: Editing a field still renamed the record

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** `parcel/2/building/1` was checked out alone. Changing its floors from 1 to 3 moved it to `building/3`.

**Cause.** The feature's own vote, or none at all on a device, was enough to take a field for its id.

**Fix.** A guess from fewer than four features needs a majority of three under their prefix, or of one if the field holds whole keys. Otherwise an edit of that field is refused until `larch_key` or `--force` says what is meant.

**Test.** `a_lone_feature_proves_no_pattern`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
