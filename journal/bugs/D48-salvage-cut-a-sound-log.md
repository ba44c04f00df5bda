# D48. A lone depot's salvage cut a log that had lost no commit

**Found by** an audit of the second fix for [D39](D39-lost-nodes-stop-a-lone-depot.md), which caused it.

**How it showed.** One value was ruined. After `salvage`, an undone commit, a deleted tag and a deleted branch were back. Later sound saves were in conflict with the values that they had replaced,
and invitations were void. It cut even when a van had the node.

**Cause.** Commits after a cut are treated as those after a lost one, which keeps their records and drops their removals.

**Fix.** That fix was undone. The one that replaced it cuts nothing. The audit's two scripts pass on the build before it.
