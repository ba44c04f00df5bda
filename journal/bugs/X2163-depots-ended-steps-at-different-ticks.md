# X2163. Depots ended their steps at different ticks

**Who found it.** An independent test of 0.4.0 at its limits, with no fault.

**How it showed.** Of 15 ends of steps, 4 differed among three linked depots. Their vans could not share those steps.

**Cause.** A follower learned where a step ended only once the leader had encoded it. After a second it ended the step at its own latest tick.

**Fix.** The leader names each end before it encodes, and a follower that needs an end asks for one. A follower ends a step itself only if it is off the leader's chain, or has had no word for 20 s.
The same test then had 12 ends, all common.

**Test.** `busy_depots_keep_to_one_chain`. On the old code its depots end their steps apart after a cut.
