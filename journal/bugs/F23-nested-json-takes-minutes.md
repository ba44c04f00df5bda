# F23. Nested JSON took exponential time

**Found by** an earlier review.

**How it showed.** One record of 190 KB, 15 objects deep, held the branch for over a minute.

**Cause.** Each level that differed was compared again as a Python literal.

**Fix.** Only text is read as a Python literal, and only at the top.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `an_edit_deep_in_a_record_is_found`.

**Cost.** None.
