# A904. A depot called other depots' vans silent

**How it showed.** The page and the alerts named vans that had called another depot. A depot that was cut off said "Healthy".

**Cause.** A depot knew only its own links.

**Fix.** [Depots share their members' calls](../depots-share-their-members-calls.md), and say which depots are out of touch.

**Tests.** `a_depot_knows_of_calls_to_the_others_and_calls_nobody_silent_while_it_is_cut_off`, and `checks/tests/test_alerts_fire.py`.

**Afterwards.** Depots first asked each other every two seconds, so idle links were never quiet, and the scenario `fleet` failed. A request says what its sender knows, so a depot now asks only when its own knowledge has grown or the peer's last request showed more.
