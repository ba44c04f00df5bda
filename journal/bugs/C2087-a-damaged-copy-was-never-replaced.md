# C2087, C2088. A van or a device never replaced a copy that damage had taken

**Found by** an independent test.

**How it showed.** A delivered commit was set aside for good, with no count in `status`. A later restore of the depot lost it.

**Cause.** Setting a commit aside did not list it as awaited.

**Fix.** It does now, in the same batch. A device asks for it as a restored device does, and `status` counts both.

**Test.** `a_copy_that_damage_has_taken_is_counted_and_fetched_again`.
