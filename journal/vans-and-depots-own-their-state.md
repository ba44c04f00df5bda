# Vans and depots own their state

**The problem.** One type, `Node`, held the state and the tasks of both roles, and `is_depot()` appeared 192 times. A depot carried a van's queue of steps, and a van a depot's pacing.
A reader could not tell which role ran a function.

| Option | Verdict |
|---|---|
| A trait with a method for each difference | "Go to definition" would land on the trait. Not built |
| Two nodes that share nothing | Greeting, pulling commits and repair are the same in both. Not built |
| **`Van` and `Depot`: the node, and state that is private to one folder** | Shared code forks with a `match` on `acting()`, or on `tie_to(peer)` for the two ends of a link |

Below the links there is one `Replica`, and that stays. Code there now asks `Duties` for what it depends on: merging, keeping history or judging members.
That says why it forks, but it still forks, so both are counted here.

| Tests of a role, when this landed | Before | After |
|---|--:|--:|
| `is_depot()`, of this replica or of a peer | 192 | 63 |
| A named duty | | 58 |
| `acting()` or `tie_to()` | | 23 |
