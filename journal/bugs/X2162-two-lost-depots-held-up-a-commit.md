# X2162. Two lost depots held up a commit that a third had

**Who found it.** An independent test of 0.4.0 at its limits.

**How it showed.** A depot merged nothing for 17 s after two of its three sources went silent. With one lost source it took 6 s.

**Cause.** A stalled fetch went to one second source, even if that was silent too. No third was asked until the dead link closed.

**Fix.** A depot that is passed over keeps no claim against a sound peer, and takes none from it. The bar on a third source now holds only for sources that are merely slow.
A depot also pings the others while it is fetching, and not only while commits wait to merge. The same test then took 6.6 to 6.7 s, in four tries.

**Test.** `two_lost_depots_keep_no_claim_on_commits_that_a_third_has`. It does not yet fail on the old rule, so only the test with real processes has shown the difference.
