# D52. `gc` grew a store by a third after an export and a rewrite

**Cause.** A collection moved each export on to the present version, and copied the old values that differed, so that the old version could be freed. But that version was
being kept anyway, as the evening's mainline. So every old value was stored twice.

**Fix.** An export stays on its version while a kept mainline or a bulk commit has it. One that also showed the crew's saves moves to the nearer of its mainline and the present.

**Test.** `a_collection_does_not_store_an_export_again_while_its_version_is_kept` in `tests/one_budget_for_room.rs`.
