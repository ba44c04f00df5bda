# T207: a restore trusted a replaced recovery key

**Found by** a review of the operator's tools.

**How it showed.** One call from a stolen depot, with the stolen key's ruling, shut the restored depot out.

**Cause.** Only the store said which key was trusted.

**Fix.** The record beside the depot has its endorsement of the key. A restored depot takes back its own, and waits for `members --confirm` if another copy wrote it. On a new disk it waits anyway, and now says to check `larch recovery`.

**Test.** `a_replaced_recovery_key_is_not_trusted_again`.
