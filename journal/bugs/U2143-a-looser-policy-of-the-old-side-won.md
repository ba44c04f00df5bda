# U2143. A looser policy of the old side won

**Found by** an independent test.

**How it showed.** During an upgrade from 0.3, easing the policy on the old side eased it on the new side too, and held work merged. The guide says that the stricter wins.

**Cause.** A higher edition ends all values that were inherited from a lower one.

**Fix.** When a later edition reaches an upgraded depot, that depot signs the values that it would end, so the stricter are in force. A restored depot does not. Changing what an edition ends would have been simpler, but would bring back limits in fleets that 0.4 had upgraded.

**Test.** `a_later_edition_eases_nothing_on_an_upgraded_depot`.
