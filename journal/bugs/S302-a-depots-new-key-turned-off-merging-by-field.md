# S302. A depot's new key made its vans write whole records

**Found by** `turmoil-by-field`. A field's old value came back as a side, from a van that had edited only another field.

**Cause.** A van stops merging by field when the depot on whose word it does so is out. A `rekey` retires the old key, which counted as out, so until the van had the new key's word each save spoke for every field

**Fix.** A key that was only replaced keeps its word, unless a depot or a ruling has shut it out too

**Test.** `a_van_goes_on_merging_by_field_when_its_depot_changes_keys`.
