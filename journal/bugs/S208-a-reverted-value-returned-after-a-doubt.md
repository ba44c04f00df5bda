# S208. A reverted value returned when its put-back was doubted

**Found by** the crew model, at seed 151102636.

**How it showed.** A disk image's commit doubted a put-back, and the value of a reverted commit became a side.

**Cause.** `revert` left out a key that the put-back had withdrawn already.

**Fix.** It went with the change that made a revert [take back what was meant](../taking-back-what-was-meant.md).

**Test.** `a_reverted_value_stays_gone_when_its_put_back_is_doubted`.
