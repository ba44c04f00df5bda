# D42. A depot took a rescue's stand-in for a disk image's commit

**Found by** work on another fix, whose run of D30's tests failed, and by an audit. The fix of S41 brought it in.

**How it showed.** A rescue came in the same second as the first save of the commit that it dropped. Every key of the stand-in became a conflict.

**Cause.** Two commits of one height whose saves began together were taken as proof of an image. A rescue also makes a second commit of that height.

**Fix.** A commit that a stand-in names is no such proof. A rescue makes its stand-in even if that is empty, so that the crew's next commit is covered too.

**Tests.** Those of D30 and D36 in `crates/larchdb/tests/damage/no_damage/saved_again.rs` failed without it.

**Cost.** An empty commit, where a rescue can read nothing.

[Rule 4](../disk-images.md) has since replaced this fix.
