# T35: a repeated `revoke` missed a stolen replacement

Found by an audit of the operator's tools.

**How it showed.** A van was revoked and replaced, and the replacement was stolen and revoked. The depot was restored on a new disk from before
both. The operator repeated `revoke NAME` and confirmed the members. The stolen replacement called first, and its write was merged.

**Cause.** To spare an honest replacement ([T31](T31-what-the-record-and-the-vouchers-broke.md)), a revocation that a restored depot repeated was taken for the forgotten one, so the replacement's
voucher counted for both. The repeat could also be the very same signed fact.

**Fix.** That exception is deleted, and each `revoke` signs a random number. There is one rule again: a revocation covers every key of the name
that its depot has not heard of, unless a voucher names that very revocation.

**What it costs.** The repeat also shuts out an honest replacement that has not called since the restore. It keeps its work, and needs a new key. The
same audit found two cases in which the exception had failed to spare it: a first `revoke` at another depot, and a van that had taken a new key.
Widening it would have widened the hole. The honest and the stolen replacement show the depot the same facts, since a thief withholds his own revocation, so
no rule can admit one and refuse the other. Doubt keeps a key out, and the manual now says so.

**Tests.** `repeating_a_revocation_covers_a_replacement_until_it_takes_a_new_key` in `a_restored_depot_forgets_no_revocation.rs`. It replaces the test that pinned the exception.
