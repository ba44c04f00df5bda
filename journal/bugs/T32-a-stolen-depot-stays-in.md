# T32. A depot that rules and is then stolen stays in

**Fixed.** Found by the model of thefts, at seed 400356, in about one replay of three.

**How it showed.** Depot 2 ruled. Its ruling shut out depot 0, whose new key it had not heard of. Depot 2 was stolen, and depot 0 revoked it and ruled. The operator
later ruled at depot 1, and let depot 0 back in. The thief was a member everywhere, and no command had named him.

**Causes.** A ruling shields its own depot against every key that it has out, and that includes honest keys which it has merely not heard of.

1. The two rulings fell in one second, so their signatures decided, and the older could win. A fast clock on depot 2 does the same with no tie.
2. The next ruling cancelled for good every revocation that was not in force, also one that a shield had only held off. This needs no tie: it is enough that depot 0 hears of the old ruling before it rules.

**Fix.**

1. A ruling lists the rulings that its depot had heard of. Its shield does not hold against a revocation that some other ruling upheld. So the clocks still choose between two rulings, but cannot let a key in.
2. A ruling cancels a revocation that was only held off if its signer is ruled out by key, and stays so. Any other counts again, unless the new ruling names its member.

An audit found that the new ruling still judged grants under the old shield, and so kept a key or a van that the thief had granted meanwhile. It now judges them with those revocations in force
(`nor_does_it_keep_the_keys_that_the_thief_granted_behind_the_shield`).

`larch recover` also takes a second, so that two runs in turn do not tie.

**Our wrong guess** was that the tie was all. Finer numbers would have hidden the seed, and left both holes.

**Rejected:** a shield only against the keys that a ruling lists. A thief could then undo any ruling with a new key.

**What it costs.** If two depots rule each other out and neither had heard of the other's ruling, both are out until the next. A revocation by a thief's unknown depot, which one ruling held off,
counts again after a ruling that does not favour its victim. `recover` lists that member, and `--reinstate` lets it in. Earlier builds do not apply the first rule.

**Tests.** In `crates/trust/tests/disputes.rs`, `a_ruling_from_before_a_depots_theft_does_not_save_it_by_the_clock` and `the_next_ruling_upholds_a_revocation_that_a_shield_had_only_held_off`. Both fail without the fix.
