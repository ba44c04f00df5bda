# D2105. A rotated token still wrote behind a transaction

**Found by** an independent test.

**How it showed.** A `DELETE` that was waiting for a transaction went through, seconds after `token --rotate`.

**Cause.** The token was checked on arrival and while bytes moved, but not after the wait for the branch.

**Fix.** A branch carries its caller's permit, which is asked under the branch's lock. Unlike a guard, it needs no snapshot, so saves still share a rewrite. Calls that wait for a branch without saving to it look again after that wait. A request that a rotation ends now gets 401, where a cut upload got 400.

**Cost.** One more read of the token's file for each write.

**Test.** `rotating_ends_writes_that_wait_behind_a_transaction`.
