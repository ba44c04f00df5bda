# T13: an expired van still read and wrote, and a restored copy revived its old token

Found by an earlier review.

**How it showed.** A depot that refused an expired van's link made it a reply bundle, and merged its new commits from a relay. Separately, restoring a `cp -a`
copy brought back an HTTP token that had leaked and been replaced.

**Cause.** Only links and incoming bundles judged expiry. Only `backup` left the token out.

**Fix.** A reply judges its recipient's certificate by the clock, and a depot bars a commit whose author's latest certificate has expired. A replica that finds it has
gone back in time removes its token. Reading the token looks for that first, or an operator would be given one that was about to be void.

**Cost.** A van that was away for over four years needs its new key before even its carried work merges. A replica that is moved to another file system, or lives on
one that renumbers its inodes, gets a new token each time.

**Tests.** `an_expired_van_gets_no_reply_and_its_carried_work_waits_for_its_new_key`, in `crates/larchdb/tests/replicas/keys_are_replaced_in_place.rs`, and
`a_copy_gets_one_new_token`, in `a_depot_that_went_back_notices.rs`.
