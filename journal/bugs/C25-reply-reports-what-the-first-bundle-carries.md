# C25. A depot's reply exited with 11 for commits that the first bundle carried

**Found by** rerunning the script of C12, after the fix of C18, which caused it.

**How it showed.** A depot made its reply before it applied the first bundle. Applying that reply exited with 11, though nothing waited and no second round was needed.

**Cause.** The fix of C18 counted all that the reply's maker lacked, whether or not it was already on its way.

**Fix.** A depot's bundle names the ledgers beyond which it carries everything, and the reply repeats them. Only what both the other depot and the first bundle lack is counted.

**Test.** `a_reply_that_was_made_before_the_first_bundle_was_applied_reports_only_what_that_did_not_carry`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. It failed before the fix.

**Cost.** 32 bytes for each other depot. An operator who never applies the first bundle is not told so by the reply.

**Since replaced.** That cost could lose work, so a reply now speaks only for a bundle that its maker has applied. The test is `a_reply_does_not_speak_for_a_bundle_that_was_never_applied`.
