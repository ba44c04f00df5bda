# S9. A written-off thief's field stayed on mainline

**Found by** an earlier review.

**How it showed.** A stolen depot changed `owner`, and a crew on its mainline edited `use`. After the write-off, mainline had the thief's `owner`, with no conflict and no history.

**Cause.** A write's old state stood for everything before it, unless a *pending* ancestor was written off. A commit in its ledger did not count.

**Fix.** A write by field on any written-off work is replayed with the key's other writes. It speaks for each field whose value none of those gave, so that field is disputed until the lost commit turns up. It is part of [rule 1](../rule-1.md).

**Test.** In `no_merge_makes_a_record_that_nobody_meant.rs`: `a_written_off_field_that_an_edit_carried_is_disputed_until_its_commit_turns_up`. The oracle refuses a settled field that only a written-off commit wrote.

**Cost.** After a write-off, the records that were edited on top of it are settled from the index. Those that carry a lost field are conflicts.

**Wrong guesses.** Letting the write speak for all its fields made it conflict with every concurrent edit, and defeated reverts under it. Judging this on a van made false conflicts, since mainline's value does not say what was there before. So did stopping at a whole write, which hides the creation. The model found the last two.
