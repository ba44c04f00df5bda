# N210. A third depot put all the data in every round's first bundle

**Found by** the review of the night.

**Cause.** That bundle carried all that any other depot might lack, and one that was never met might lack everything.

**Fix.** Depots that were never met are left out, unless none was met. A first meeting by bundles then takes one more bundle, which the reply asks for. A clone counts as a meeting, so a new depot's first bundle is small.

A depot that was met once and never again made bundles grow too. It is now left out once another has been met ten days later. A first bundle does not know its recipient, so it still covers those days. That takes one new table.

**Test.** `a_depot_that_was_never_met_adds_nothing_to_a_bundle`, `a_depot_that_stays_away_stops_adding_to_bundles`
