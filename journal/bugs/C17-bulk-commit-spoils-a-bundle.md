# C17. One bulk commit made a depot refuse a van's whole bundle

**Found by** an audit.

**How it showed.** A depot that did not keep the van's mainline exited with 4, and took not even the ordinary day.

**Cause.** A bulk commit goes as a difference from that mainline, and the whole file was refused for want of it.

**Fix.** Only the bulk commit is left out, and `bundle apply` exits with 11. The reply brings the van a mainline that the depot has, so
the next round carries it.

**Test.** `a_bulk_load_for_an_unknown_mainline_holds_back_no_other_commit`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** A second round. Sending it from nothing would put the whole database in the file.
