# T24: a revoked carrier's last bundle drops other members' commits

**No loss, and its fix is undone.** An audit suspected it, and an experiment showed it.

**How it showed.** A van carried a neighbour's day and was revoked. The depot refused its last bundle, kept the van's own commits as barred, and dropped the neighbour's without a word.

**Cause.** It kept only the commits that were barred, since it believed nothing else in the file. But every commit is signed by its own author.

**The fix that was undone.** A depot took all the commits of such a bundle, and judged each by its author. So `bundle apply` could exit with 6 and yet move mainline, which broke the promise that a refused
bundle changes nothing.

**Why that promise can hold.** A neighbour keeps its own commits until a depot has them, and no `wait` ends on a carrier's word. Over a link a revoked carrier delivers nothing either.
If the neighbour is destroyed too, the file still has its day: `recover --reinstate` the carrier, apply the file, and revoke it again. That merges the carrier's own commits as well.

The revoked maker's own commits are still set aside as barred, since [C1](C1-replaced-vans-day-vanishes.md) needs that. They reach neither the inbox nor mainline unless an operator accepts them.

**Test.** `a_revoked_carriers_bundle_merges_nothing_and_the_crew_still_delivers_its_own` in `revoked_keys_stay_out.rs`. The simulator again requires that no refused bundle changes mainline or the inbox.
