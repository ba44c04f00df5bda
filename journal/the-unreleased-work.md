# Work that is in the history but not in the product

Each of these commits is merged with no effect, so that it can be taken up again.

| Commit | What it has | State |
|---|---|---|
| 55e04429 | What was to be 0.4.0: a depot that serves before it has history, thinned old steps, a sweep for many commits, and cheaper writes | Features and speed work. A van wrote about a third less, and a depot's memory rose from 3 to 5 GB. Two of four large nights [did not end](bugs/V4-a-large-night-did-not-end.md) |
| 7cba6943 | Its fixes N132 and N135, and its stricter turmoils | It lacks N132's change to `fetch_tree`. Two simulator tests did not end, for a cause that is not known |

From the first, the product has the fixes S58, S61, S164, S168, T96, T131 and N131. Its rule 8 is rule 10 here.
S161 and S163 say which of its corrections the crew model has. Its wider checks N134 and T130 await an independent reading.
