# S172. Histories that the crew model misjudged

Each was shrunk and played again, and the model is corrected. The histories are in `testing/model/tests/dense_histories_end_right.rs`.

| Seed | Called | What happened | Why Larch is taken to be right |
|---|---|---|---|
| 180059949 | `Lost` | A local branch removed the object `site`, and then made it again. A raw copy put its merge in doubt, so the removal was a side that the van did not show. The crew resolved a conflict between a deletion and a record, and that side went | The removal's own branch had replaced it. The resolution writes `site` itself, so it replaces the doubted making of `site`, and whatever that had replaced. The model has no such field. In variants where nobody replaces the removal, it is shown or stays a side. The depot's replay was not stepped through |
| 180064216 | `FalseConflict` | A row was edited to the value of a provisional key, and was committed as a join. The branch then showed a second side | The join has the row's own value, and mainline ends with both sides with or without it. The model expects a join only if the view stays the same, as it did in 0.3 |
| 180067125 | `Failed` | A depot and its raw copy each revoked a van. The van took a new key at the depot, and was refused once the copy's revocation arrived | A revocation covers a key that was admitted by a depot which had not heard of it. The model tells revocations apart by their depot's key, which a copy shares |
| 610002391 | `FalseConflict` | Beside a text, a record had a field that the text had replaced, while another commit was written off | Rule 11 requires that. The model allowed it only where nothing was written off |
| 611000265 | `FalseHistory` | A line gave what mainline held at the end of its step, whose last write was a revert with no line | The model compared it with another depot's mainline, which lacked the revert |
| 612000714 | `Failed` | A restored van took back its own merge of a local branch, and `undo` was refused | `undo` stops at what another copy did. The model knew only of a copy's commits |
