# C21. A written-off commit that its van still held never returned

**Found by** `python -m checks turmoil-of-depots --seed 1 --faces cli,http` on bfb30dc, in one of two runs on a loaded machine.

**How it showed.** `nothing_is_lost` failed for two saves, by two vans. Each van saved, and then changed its key. All three depots were restored
from before that, and an operator wrote off the two commits, with hundreds of others. The depots were then restored once more. The fleet reached one
mainline without either save. Both values were in a `before-write-off` tag on every van, and each author could still read its commit's change.

**Cause,** by reading. To shorten a new key's list, the fix of T8 had left out the commits that two depots had. When every depot then lost them, they were
barred for their retired key, and the write-off of a barred commit is final. The turmoil had kept the rule in every run before that change.

**Fix.** A van's new key adopts all the merged commits that it holds, as it did. The turmoil is random in its timing, so its passing proves little.

**Test.** `work_that_two_depots_had_comes_back_after_a_new_key_if_both_lose_it`, in `crates/larchdb/tests/replicas/keys_are_replaced_in_place.rs`.
