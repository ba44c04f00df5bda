# A60 to A63: found by the simulator's first runs of arrears

| | What happened | Cause | Fix |
|---|---|---|---|
| A60 | A van dropped a commit that only one depot had | A clone signed the word that two depots have its mainline as soon as it had that mainline, before it had noted any arrears | Noting them removes the word, and none is signed while there are any |
| A61 | A `revert` on a depot made its commit, and then failed | The commit was put off, and the depot's branch could not follow mainline without the same history | The branch stays where it is until the commit merges |
| A62 | A reply to a van's bundle was refused | Rebuilding the van's mainline, to make a delta, read a commit that had yet to come | The van then goes without that delta. So it does where a delta would draw on such a commit of its own |
| A63 | A depot told the same step to its peers every 5 s, for ever | A step that was cut short was followed by one that ended lower, and only the last counted as told | The furthest counts |

A64 was found by `checks.aged_fleet`: a first load that gave way to other work had not come after three minutes. [Serving before history](../serving-before-history.md#the-rest) has the fix.
