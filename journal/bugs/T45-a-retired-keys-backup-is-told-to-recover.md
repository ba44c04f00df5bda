# T45. A depot that was restored with its old key was told only to run `recover`

**Fixed.** Found by an audit of restores. e7d3cb9 has it too.

**How it showed.** A lone depot took a new key, and was restored from a backup with the old one. Its vans refused it, and `status` offered `recover`. That succeeded and changed nothing. No work was lost.

**Cause.** The vans hold the old key's retirement. A ruling undoes only the revocations that its depot knows, and those by keys that it has out, and a refused peer is told no facts.

**Fix.** On a restored depot, `status` names the step that works: `rekey`, and then `recover`. So does the manual.

A peer that refuses a retired key now says so first, in a new notice that earlier releases skip. The refusal itself is unchanged, since programs match on it. From then on `recover` fails under that key, and names `rekey`.
It does not take the new key itself, because the server must be stopped for that.

**What no depot can know.** Before such a peer has called, the backup has the same bytes whether or not its original took a new key.

**Test.** `a_depots_backup_with_its_old_key_says_how_to_take_the_fleet_back` in `keys_are_replaced_in_place.rs`.
