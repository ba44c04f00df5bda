# C10. A mainline that a replaced key had signed stranded the van's day

**Found by** an earlier review.

**How it showed.** A depot that had changed its key refused a van's bundle, and said that it was itself revoked.

**Cause.** Every step in a bundle was checked first, even by a depot, which has no use for them.

**Fix.** A depot does not check them. A van leaves such a mainline out, says so, and takes the commits, as it would on a link.

**Test.** `a_day_is_taken_from_a_bundle_whose_mainline_a_replaced_key_signed`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** None.
