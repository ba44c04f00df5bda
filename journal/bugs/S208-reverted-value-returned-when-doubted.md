# S208. A reverted value returned when its put-back was doubted

**Found by** a search of the crew model.

**How it showed.** A value that its crew had put back and then reverted came back as a side, once a disk image cast doubt on the put-back.

**Cause.** The revert skipped writes that were withdrawn already.

**Fix.** As for [R208](R208-reverted-value-stood.md), a revert marks every write that no depot has taken back.

**Test.** `a_reverted_value_stays_gone_when_its_put_back_is_doubted`, in `testing/model/tests/doubts_end_right.rs`.
