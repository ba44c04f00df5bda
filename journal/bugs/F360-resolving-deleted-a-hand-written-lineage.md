# F360: Resolving deleted a value whose key ended like a lineage

**Found by.** The review of the fixes to resolving.

**How it showed.** `resolve --all --author` deleted such a key, and did not keep the chosen side.

**Cause.** A value that is no lineage was read as an empty one, and an empty one is not stored.

**Fix.** The chosen value stays.

**Test.** `a_chosen_value_stays_though_its_key_looks_like_a_lineage`, in `larchdb/tests/land/splits_and_joins_lose_no_land.rs`.
