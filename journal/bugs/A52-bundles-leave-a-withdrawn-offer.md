# A52. Bundles do not clear an offer that a restore withdrew

**Open.** Found by a tester of the clients, by reading. The script confirms it.

**How it shows.** A van's upload is cut, the van is restored from before that commit, and it goes on by bundles. The page says
*Work to deliver* until its next link. Nothing is lost by that.

**Cause.** A40's fix replaces the offers at a link's first news. A bundle does not touch them.

**Considered, and not built.** Clearing them at any bundle would turn the page green for a bundle that was written before the offer.
Only a second round proves the order without comparing clocks, by a mainline that the depot made after the offer. That needs one more
table, since a server keeps its sightings in memory, and there was no time to add it.

**Test.** `checks/open_bugs/bundles-leave-a-withdrawn-offer.sh` is expected to fail.
