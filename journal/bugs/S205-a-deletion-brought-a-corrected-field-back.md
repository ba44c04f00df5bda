# S205. A deletion brought a corrected field back

**Found by** a review of merging by field.

**How it showed.** One crew corrected an owner, another edited the use, and the office deleted the record. The record's side had the old owner, so keeping it undid the correction.

**Cause.** A field in which only the deletion was latest came from the editor's own stale record.

**Fix.** Under rule 11 it comes from the latest writes but for the deletion. The same goes for a removed inner object. A field that was in dispute stays as the editor had it. Such a conflict reads all the key's writes. In the first version, seeds 590000774 and 590000897 found a field that was borrowed from a joined side, and one that was left out. Every commit that merges by field names the rule, so a 0.3 depot holds those back.

**Test.** `crates/larchdb/tests/merging/fields_merge_one_by_one.rs`.
