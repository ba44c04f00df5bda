# K47. A van could put another member's name on a side

**Found by** reading the documented limits. The last two ways below came from reading every place that names a side's author.

**How it showed.** With an altered program, a van had a value of its own credited to the depot. `resolve --author` then kept that value.

| The van signs | Merging then |
|---|---|
| A commit in the format of Larch 0.1, with a conflict in it | Took the names in that conflict as they stood |
| A file's dispute of a move, with any record | Exchanged the sides' authors, and so credited the record to whoever had deleted the key |
| Its own deletion, and a dispute with another member's edit as the record | Credited that member with the deletion |
| A deletion that claims any old value, of a lot that another member had moved | Credited that value to the mover |

**Cause.** Each rule took one commit's word for what another member had written or found.

**Fix.** No release has the last three rules. They now name a mover on a record only if the mover's own commit had found that record. Otherwise the mover is named on no side, so `resolve --author` leaves the conflict open.

Commits of Larch 0.1 must merge as they always did, since stored mainlines' ids rest on that.

| Option | Why |
|---|---|
| Credit such sides to the signer | It changes honest old histories |
| Refuse the commit | A depot of an earlier release may have merged it, and an honest van of 0.1 would lose its work |
| Hold every such commit that names another member | Built first, on the guess that honest ones are rare. Picks and reverts of 0.1 make them, and 3 of 20 histories of `checks.upgrade` were held |
| **Hold it, whatever the policy is, unless that member has a commit with that value** | Chosen. It loses nothing, and honest commits merge unasked |

Review lets a commit through if a van's ledger says that some depot has merged it. The forger could write that ledger too, so here only a depot's word counts.

**The limit.** A forger can still repeat a value that the member once wrote to that key. A depot of an earlier release still merges such a commit, and the others then follow it. A local branch that merges the forger's branch shows the false name.

**Test.** `crates/core/src/replica/conflicts/false_names.rs` signs each of those commits.

**Cost.** If a lot was edited between a file's export and its move, the mover's name is missing from the dispute. Choose by `--side`.
