# Running totals of members' work

**Problem.** A server's first `/metrics` or page read every commit of the night: 1.0 s at 300,000. Each later one summed them again in memory.

| Option | Why, or why not |
|---|---|
| Look once as the server starts | It only hides the cost, and a server that nobody has asked for hours pays it again |
| One counter for each member, reset each night | Tonight begins at noon, or 12 hours ago, or an hour ago. Two of those move every second |
| A count for each member and hour | Not exact at the edge, and an hour can have 40,000 commits |
| A count for each member and each 4,096 commits | With thousands of members, that has nearly as many entries as there are commits |
| **Totals so far, noted each 4,096 commits** | Any night is the difference of two notes, and at most 4,096 commits at each end |

The notes are made in the background with tiers and packs, so a step pays nothing. They go after two days. Each names the last commit that it counts, so a lost note or an order that was started again costs only time.
Each also has the earliest and latest time of its commits, and a stretch that a wrong clock has put outside the night is read commit by commit, as before.

[Depot costs](packs-of-history.md#as-history-grows) has the result. What is left follows the number of members.
