# U2138 to U2141, U2145 to U2147, U2149. The forward bundle left work behind

**Found by** an independent test.

**How it showed.** An upgrade by the guide lost every photo after the first 16,384, photos that two old depots had, the last depot's branches and its devices' mainlines. A bulk load or an upgraded device could stop all later bundles.

**Cause.** The old depot answered one fixed request, and could read no reply. Nothing ever checked its disk.

**Fix.** The guide [syncs an upgraded copy](../an-upgrade-uses-ordinary-syncs.md) of the old depot, and wipes no disk until this release has opened it. An old depot's bundle still applies, but exits with 11 if it lacks files that it names, or merged commits.

**Test.** `checks.mixed_fleet`, and `an_old_depots_bundle_says_what_it_has_left_out`.

The scripts that showed U2146, U2147 and U2149 follow the forward bundle's recipe, so they cannot judge the guide that replaced it. `checks.mixed_fleet` was not as strict: it upgrades its device only after the last old depot has gone, and makes no bulk load.
`checks.mixed_stories` now plays the same three stories by the new guide, and requires the same results:

| Bug | Story |
|---|---|
| U2146 | `a_device_moves_before_the_nights_copy` |
| U2147 | `a_device_moves_after_the_nights_copy` |
| U2149 | `a_bulk_load_rests_on_a_mainline_that_the_new_side_has_dropped` |

With a forward bundle in the place of the copy, from 0.3 to 0.4.0, all three fail as the scripts did. With the copy, they pass from 0.3, commit `49bbd794` and 0.4.0. The bulk load also passes from 0.1 and 0.2, which have no devices.
