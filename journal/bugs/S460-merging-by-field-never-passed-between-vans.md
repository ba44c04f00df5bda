# S460. The choice to merge by field never reached a van that met only vans

**Found by** the check of a record against the promises.

**Cause.** Bundles carried the depot's signed word, but links between vans did not.

**Fix.** They do now.

**Test.** `the_choice_to_merge_by_field_passes_between_vans`
