# D214: A packed commit mended nothing

- **Found by:** the review of storage and long histories.
- **Showed:** `verify --repair-from` a cloned depot said that it lacked a commit which it had.
- **Cause:** repair asks for nodes, and a packed commit has none.
- **Fix:** if a depot mends nothing, it is asked to lend each damaged commit's trees, and then for the nodes again.
- **Test:** `a_damaged_commit_is_mended_from_a_depot_that_has_packed_it`.
- **Cost:** a second search for each commit that the peer lacks.
