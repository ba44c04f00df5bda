# N2180. A van never compared trees over a link that drops

**Found by** an independent test of 0.4.0.

**How it showed.** A van's only link, to a neighbour with no steps, was cut every 4 s. It had no mainline after 90 s.

**Cause.** It waited 5 s for a depot from the start of each link.

**Fix.** That wait counts from when the van was left with only neighbours.

**Test.** `trees_are_compared_over_links_that_are_shorter_than_the_wait_for_a_depot`.
