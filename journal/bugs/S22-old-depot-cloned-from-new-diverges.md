# S22. An older depot that was cloned from an upgraded one reached another mainline

**Found by** an audit, in rule 1. No release had it.

**How it showed.** A depot was cloned with `e7d3cb9` from a mainline with a commit under rule 1. A concurrent commit then gave the two
depots different mainlines from the same commits, and upgrading did not mend that.

**Cause.** `e7d3cb9` looks for unknown rules only in its inbox. A clone's commits come ready merged, so it replayed them by the old rules.

**Fix.** Replicas name the ability `rule 1`. A depot without it is refused a route, which only a depot that is being cloned asks for,
if the fleet merges by field or any commit names the rule. A clone whose seed needs no route is refused when it asks to settle.

**Later.** That check went when [links came to join one generation](../one-generation-on-a-link.md), which refuses such a depot sooner.

**Test.** `larchdb/src/tests/other_protocols_are_refused.rs`.

**Cost.** Such a fleet can add depots only with the newer program. In other fleets, each such request from an older depot reads every
commit's record. The check is made as the clone asks, so it misses a fleet that turns merging by field on during the clone's last step.
