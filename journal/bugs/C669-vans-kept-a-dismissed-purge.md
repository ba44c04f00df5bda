# C669. Vans kept a dismissed purge

**Found by** a review of the operator's tools on the real programs. After the runbook's steps for a stolen only depot, a van still called the photo gone.

**Cause.** A van trusted the purge of any key that had only been replaced, and those steps replace the stolen key.

**Fix.** A depot says which purges its operator has dismissed, in a new call and in a new field of its bundles. A van must hear that from the depot itself.

**Test.** `a_van_forgets_a_replaced_keys_purge_only_once_an_operator_dismisses_it`
