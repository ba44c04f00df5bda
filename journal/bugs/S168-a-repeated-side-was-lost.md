# S168. A row or a pick that repeated a side was lost

**Fixed.** Release 0.3 has the fault, and a van has it until it is upgraded.

**Found by** the crew model, at seed 180005319. It shrinks to `v1 set k B; v1 sync d1; d1 revert 0; v1 set k C; v1 load d1; v1 import k A`.

**How it showed.** The van showed `A|C`, the import of `A` succeeded, and mainline ended with `C` alone.

**Cause.** The pending `C` has replaced `A` by way of `B`. A van knows mainline only by its values, so it shows the `A` that the revert brought back as a side.
A join of a value that was a side already recorded nothing, and the depot then dropped that side.

**Fix.** Where a branch's conflict differs from mainline's state, a join of one of mainline's values is committed, as one of any record already was when merging by field.
No rule of merging changes. The price is that the join is a write of its own, so it stays as a side if another crew replaces that value meanwhile.

**Test.** `testing/model/tests/a_side_that_is_joined_again_stays.rs`.
