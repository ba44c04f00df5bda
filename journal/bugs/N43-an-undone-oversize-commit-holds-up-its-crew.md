# N43. A commit that a depot had no room for held up its crew, even after `undo`

**Cause.** `undo` added a commit that put the keys back. The large one stayed, and all later work was built on it.

**Fix.** A van notes that a depot has failed to store its newest commit. `undo` then makes that commit again without the save, with the same mainline and parents, so its other
saves have seen just what they had. It does so only if no peer has taken the commit, and no bundle has.

The old commit can still arrive, from a backup or from an upload that was under way. So the new one disowns it with the word that rule 4 has for an undone merge. Its values
then replace nothing, and at worst are sides of conflicts. Merging did not change, so depots of 0.2 treat it the same way.

| Option | Why not |
|---|---|
| Unseal the commit | The van has usually followed mainline since, and its saves would replace work that they had not seen |
| Do it for any commit that no peer has acknowledged | On a serving van, an ordinary quick `undo` would race the upload and leave a conflict |
| Have the depot write the commit off | That loses the day's other saves, and needs an operator |

**Tests.** `undoing_a_save_that_the_depot_has_no_room_for_frees_the_rest_of_the_crews_work` and the two after it, in `tests/one_budget_for_room.rs`.

**Still open.** Once a later commit is built on the large one, the depot may hold that, so neither can be made again. `checks/open_bugs/work-built-on-an-oversize-commit-waits.sh` is expected to fail.
