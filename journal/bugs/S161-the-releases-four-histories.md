# S161. The four histories of the release's search were misjudged

The model has these corrections, with three exceptions. Seeds 150803303 and 151102636 were faults of Larch, S207 and S208. The save that changed nothing is [S356](S356-a-doubted-put-back-ignores-a-revert.md).

All four of [S160](S160-what-the-releases-searches-found.md)'s histories were traced through the depot's replay. In each, Larch did what the promises say and the model asked for something else.
So no rule of merging changed. Each is in `testing/model/tests/dense_histories_end_right.rs`, with its end pinned.

| Seed | What happened | Why Larch is right | The check now |
|---|---|---|---|
| 150803303 | An image put `A` back. Meanwhile both writes above `A` were reverted, and the office, shown `A`, wrote `B`. The model wanted the doubted put-back as a side | The office replaced the very write that the image went back to. A side `A` would break promises 47 and 62 | A doubted put-back is still required, unless others have withdrawn all that it did, nothing standing was built on that, and a crew that knew so was shown the value and replaced it |
| 151201779 | A crew kept `B`, which a revert had withdrawn, so `C` stays beside it. The model asked for `C` on a mainline that had that revert **written off** | Without the revert, `B` replaced `C`. No depot can read a commit that it lacks. `C` is a side again as soon as the revert turns up, by promise 66 | A withdrawal binds later writes only in mainlines that have it |
| 151404869 | A record's creation was reverted, while a crew removed its `site` on top of a written-off edit. The model wanted the record's absence as a side | The removal changed something that the creation wrote, namely that `site` is there. So the creation stays, by promise 63. The model had no field for that | Such an edit *must* now keep the creation |
| 151102636 | A crew put `k` back and then reverted the commit, which passed over `k`. Its image saved the first value again. The model wanted the revert to withdraw that | The two copies disagree, which promise 72 makes a conflict. Dropping the image's last save would lose it | A revert need not withdraw what a put-back that it had seen took first |

More came from dense histories.

| What happened | The check now |
|---|---|
| A save changed nothing, and so is in no commit. An image's saves then cast doubt on a put-back beneath it. The model required the value, since the image's commit was empty and so no writer of the key | The save did not have that work in hand, so it is not the last |
| A put-back withdrew one twin, and was itself doubted. The model still let it doubt the other twin | A doubted write withdraws nothing, as rule 4 says |
| One twin made a deleted record afresh and edited it, and the other put the deletion back. The model refused the put-back as a side | The edit rests on the deletion by way of the doubted record, so it may be one |
| A crew added `site` to a doubted record. The model took that to replace the record's absence | Like any edit of fields, it need not |
| A crew saved its earlier value again, after a doubt had put its mainline in conflict. Withdrawing its last write would not have given that value, so Larch made an ordinary write. The model required a put-back | Either is allowed if mainline's value has moved in between, as for any other work on the key |

**The other way.** Larch could have been made to give the side in the first row, by working out doubts before it buries anything. That is a new rule, which every twin would have to name, so every commit.
Depots of 0.3 would then merge none of an upgraded van's work, and all for a conflict that nobody needs.

A second reading narrowed two checks. In the first row, the replacing write must be one that can replace something. And a save that changed nothing may be missing only from a conflict, which is now a known issue.
