# R3. A van of 0.2 was not told why its work waited

**How it showed.** Its `sync` said that a commit could not merge yet, and gave three other possible causes.

**Cause.** That release has no message in which a depot could give its own words, short of refusing the link.

**Tried first.** `held` and the page told the operator to tell that crew by other means.

**Fix.** The depot does refuse the link, since [links join one generation](../one-generation-on-a-link.md). The crew is told to upgrade, and then hears of the hold.

**Test.** `larchdb/src/tests/other_protocols_are_refused.rs`.
