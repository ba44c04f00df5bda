# S353. Beside a removal, a side kept a field that two writes had replaced

**Found by** the crew model, at seed 603000527, once it judged the fields beside a removal.

**How it showed.** Two crews disputed `site.zone`, the office removed `site`, and a third crew edited `site.use`. That crew's side had the `zone` that both had replaced.

**Cause.** Rule 11 let a side keep its own value of any field that had been in dispute.

**Fix.** It does so only if that value was a party, or is part of a disputed geometry. Otherwise it takes the newest.

**Test.** `nor_has_it_one_that_both_parties_had_replaced`, in `testing/model/tests/doubts_end_right.rs`.
