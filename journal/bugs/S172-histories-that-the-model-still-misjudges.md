# S172. Histories that the crew model still misjudges

**Open, in the model.** None is corrected or has a test. The causes come from reading the code and from playing variants.

| Seed | Called | What happened | Why Larch is taken to be right |
|---|---|---|---|
| 180059949 | `Lost` | A local branch removed the object `site`, and then made it again. A raw copy put its merge in doubt, so the removal was a side that the van did not show. The crew resolved a conflict between a deletion and a record, and that side went | The removal's own branch had replaced it. The resolution writes `site` itself, so it replaces the doubted making of `site`, and whatever that had replaced. The model has no such field. In variants where nobody replaces the removal, it is shown or stays a side. The depot's replay was not stepped through |
| 180064216 | `FalseConflict` | A row was edited to the value of a provisional key, and was committed as a join. The branch then showed a second side | The join has the row's own value, and mainline ends with both sides with or without it. The model expects a join only if the view stays the same, as it did in 0.3 |
| 180067125 | `Failed` | A depot and its raw copy each revoked a van. The van took a new key at the depot, and was refused once the copy's revocation arrived | A revocation covers a key that was admitted by a depot which had not heard of it. The model tells revocations apart by their depot's key, which a copy shares |
