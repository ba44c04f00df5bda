# T29: a new key adopts the commit of the stolen van that its van replaced

**Fixed.** Found by an audit, by reading.

**How it showed.** A replacement merged a neighbour's branch that was built on the stolen van's commit, and then took a new key. The thief's commit merged with no `accept`.

**Cause.** `rekey` chose the commits to adopt by their author's name.

**Fix.** It adopts those that the old key signed or had adopted. The name counts only for commits that are in mainline already.

**What it costs.** A restored van no longer adopts unmerged commits that its original signed with a later key. If that key is revoked, they wait for `accept`.

**Test.** `a_replacements_new_key_adopts_no_commit_of_the_stolen_van_that_it_replaced` in `revoked_keys_stay_out.rs`.
