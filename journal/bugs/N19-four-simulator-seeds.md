# N19: four seeds of the simulator failed at e7d3cb9

**Found by** an earlier review, in 21,000 seeds. One was a fault of the product, and three of the checker. With the changes below
applied to e7d3cb9's simulator, those three seeds pass.

| Seed | Check | Cause | Change |
|---|---|---|---|
| 7110107 | `Converges` | The product. Two vans each trusted the other to carry a commit, since a carrier counted as on the way at an equal distance from a depot. It ended only after five minutes | A carrier must be nearer a depot. The test is `a_carrier_that_is_no_nearer_a_depot_is_not_trusted` |
| 7107522 | `WaitsAreTrue` | The checker. A job had moved the branch since the machine's last turn, so the wait was judged against an old reading | The replica is read again just before each look |
| 7106998 | `SavesSurvive` | The checker. A twin shared a commit of a local branch. The original then saw a commit of its own that it had never shared, could not tell which was the copy, and sealed its saves as joins, which loses nothing | The original may seal joins, but only if its twin started with such a commit |
| 7115065 | `GoesQuiet` | The checker. The fleet looked settled before word of a revocation had reached a depot. That depot then redialled each minute, and the operator, who acts only on an unsettled fleet, never came | A noisy fleet fails only if it is settled. Otherwise it must settle again, within the same limit, and then go quiet |

**Cost.** A van whose carrier has fallen back to its own distance sends the commit to a second one after a minute, and not after five.
