# U2138 to U2141, U2145 to U2147, U2149. The forward bundle left work behind

**Found by** an independent test.

**How it showed.** An upgrade by the guide lost every photo after the first 16,384, photos that two old depots had, the last depot's branches and its devices' mainlines. A bulk load or an upgraded device could stop all later bundles.

**Cause.** The old depot answered one fixed request, and could read no reply. Nothing ever checked its disk.

**Fix.** The guide [syncs an upgraded copy](../an-upgrade-uses-ordinary-syncs.md) of the old depot, and wipes no disk until this release has opened it. An old depot's bundle still applies, but exits with 11 if it lacks files that it names, or merged commits.

**Test.** `checks.mixed_fleet`, and `an_old_depots_bundle_says_what_it_has_left_out`.
