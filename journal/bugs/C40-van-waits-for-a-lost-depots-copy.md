# C40. A van waited for a copy from a depot that was gone

**Found by** the simulator: seeds 12300419, 12300698 and 13003356 failed `Converges`, with a van "still taking second copies".

**How it showed.** In each, one depot revoked the other and was then restored from before that. To the fleet, the other was a member that never answered. A van's `status` said for ever
that a sync would bring it a second copy, and the remaining depot had the only one.

**Cause.** Over a link, a van asked for a depot's commit only from its author, unless that was revoked. A bundle's reply had no such rule. The check was right.

**Fix.** A van also asks a depot whose mainline has merged the commit. A one-off sync does so at once. A server first lets mainline be still for 30 s, since word that two depots have the commit usually makes that needless.
A depot that lacks the commit is still not asked, since its refusal would take the commit off the van's list (C4).

**Test.** `a_van_takes_its_copy_from_another_depot_if_the_author_is_lost_and_not_revoked`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`. The three seeds pass.

**Cost.** One request and its refusal for each such commit in a sound fleet, if the word has not come by then.
