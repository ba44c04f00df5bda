# D3300. Acceptances at two depots never added up

**Found by** an independent test, with a script on real processes. No release has it.

**How it showed.** One rejection named two commits, and the rest of each stayed held. Operators accepted one at each depot, and neither merged.

**Cause.** A depot acted on another's acceptance only once that depot had merged the commit, since a rejection of part of it might still be on its way. These two could merge only together.

**Fix.** A depot that accepts only some of a rejection's commits also signs a digest of the rejections that name each. A depot with just those rejections takes that as its own acceptance.

**Test.** `acceptances_at_two_depots_add_up` in `crates/larchdb/tests/review/rejections_made_apart_are_judged_together.rs`.

**Cost.** One more kind of signed decision, which earlier releases pass over.
