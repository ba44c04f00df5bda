# N210. A third depot put all the data in every round's first bundle

**Found by** the review of the night.

**Cause.** That bundle carried all that any other depot might lack, and one that was never met might lack everything.

**Fix.** Depots that were never met are left out, unless none was met. A first meeting by bundles then takes one more bundle, which the reply asks for. A clone counts as a meeting, so a new depot's first bundle is small.

**Test.** `a_depot_that_was_never_met_adds_nothing_to_a_bundle`

**Still open.** A depot that was met once and stays away makes bundles grow, as `checks/open_bugs/bundles-grow-while-a-depot-stays-away.sh` shows. Leaving it out after ten days caused [N724](N724-a-one-way-bundle-leaves-a-depot-behind.md), which is worse, so that was undone. A first bundle would have to know its recipient.
