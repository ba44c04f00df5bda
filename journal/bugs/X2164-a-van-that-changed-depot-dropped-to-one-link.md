# X2164. A van that changed depot dropped to one link

**Found by** [the night of 800 vans](../the-whole-fleet-at-0-4.md#the-nights), whose worst van took 607 s where its bytes need 186, and traced by an independent test. No answer was wrong.

**Cause.** The van's two depots had ended one step at different mainlines, so the new depot never had the delta that the van was fetching. Three things then went wrong.

- The van waited 20 s before it gave that delta up.
- It named only its newest mainline when it asked the way. No stored step starts there, so the depot built one direct step to its head, with nothing to weigh it against.
- Routes were weighed in bytes. A direct step is always the fewest bytes, but no neighbour has it, so it takes three times as long.

**Fix.** [Routes are weighed by time](../routes-by-time.md). A van names all its mainlines, and asks again as soon as the step in hand has lost its holder and has no other source.
In the test's script the van needs 28 s after its depot is lost, where it needed 106 and three links need 27.

**Tests.** The first three in `a_van_that_changes_depot_keeps_its_links.rs`.
