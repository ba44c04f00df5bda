# Work that is in the history but not in the product

Each of these commits is merged with no effect, so that it can be taken up again.

| Commit | What it has | State |
|---|---|---|
| 55e04429 | What was to be 0.4.0: a depot that serves before it has history, thinned old steps, a sweep for many commits, and cheaper writes | Features and speed work. A van wrote about a third less, and a depot's memory rose from 3 to 5 GB. Two of four large nights [did not end](bugs/V4-a-large-night-did-not-end.md) |
| 7cba6943 | Its fixes N132 and N135, and its stricter turmoils | It lacks N132's change to `fetch_tree`. Two simulator tests did not end, for a cause that is not known |
| d1798e95 | D201 to D207, D209 to D213, D217 to D219, D226 and T209 | Ten tests failed with it, one of salvage and the rest probably from its change to room |
| 98ae6544 | F205, F211 and F332 to F334 | It changes the rows of `scan`, and the outside checks have not run on it |
| 4b025b0f | New rules for review and sealing | Unfinished and unchecked |
| 4959d322 | T206, A201, A207, A219, A220, and a start on A208 and A209 | Never compiled, and no tests |
| 00adf998 | Scripts for the bugs from 400 up, in `checks/new_bugs` | Each showed its bug on 0.3.0. They are not yet tests |

From the first, the product has the fixes S58, S61, S164, S168, T96, T131 and N131. Its rule 8 is rule 10 here.
Its wider checks (S161, S163, N134 and T130) await an independent reading, and so do the 14 histories that pass only with them.
Three changes to checks came with the fixes: the model's end under rule 10, two pinned ends for that rule, and the join that the simulator expects after S168.
