# R219. Rejecting a renumbering doubled every record

**Found by** following the manual as a user.

**How it showed.** Each record was under its old key and its new one.

**Cause.** `reject` withdrew the deletions and let the new keys merge.

**Fix.** It also withdraws new keys that have the values of the returning records, if there are eight or more, or one for each of several. Copies that changed, or that another commit made, may be good work, and withdrawing them lost records (R620, R629). So `reject` names their commits, if they are exact copies or half as many as the records that return.

**Test.** `a_rejected_renumbering_doubles_no_record` and `copies_are_named_though_they_changed_or_had_merged`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
