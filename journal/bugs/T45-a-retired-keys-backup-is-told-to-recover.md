# T45. A depot that was restored with its old key was told only to run `recover`

**The advice is fixed. `recover` alone still says "Settled" there.** Found by an audit of restores. e7d3cb9 has it too.

**How it showed.** A lone depot took a new key, and was restored from a backup with the old one. Its vans refused it, and `status` offered `recover`. That succeeded and changed nothing. No work was lost.

**Cause.** The vans hold the old key's retirement. A ruling undoes only the revocations that its depot knows, and those by keys that it has out, and a refused peer is told no facts.

**Fix.** On a restored depot, `status` names the step that works: `rekey`, and then `recover`. So does the manual.

**Considered, and not built.** `recover` could refuse if it knew the case from a thief's revocation, but both come as the same refusal. Vans would have to send another, and programs match on the present one.
The record beside the depot has the retirement only on the same disk.

**Test.** `a_depots_backup_with_its_old_key_says_how_to_take_the_fleet_back` in `keys_are_replaced_in_place.rs`.
`checks/open_bugs/recover-says-settled-for-a-retired-key.sh` is expected to fail.
