# N724. A bundle that goes one way can leave a depot behind, with exit code 0

**Found by** reading the fix of [N210](N210-a-third-depot-put-everything-in-bundles.md), which caused it.

**Cause.** A `--commits` bundle leaves out what a depot lacks once that one has been silent for ten days. Only applying its reply reports this.

**Open.** `checks/open_bugs/a-one-way-bundle-leaves-a-depot-behind.sh` shows it. We tried counting as stuck the commits by which a depot stays behind the maker of a first bundle.
That reported it. But it also changes what the first `bundle apply` of a restored depot says, which `a_depot_reports_what_a_restored_depot_still_lacks_after_a_round` pins, so it was left out.
