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
| Check each name against history | An honest commit would merge unasked. But a new depot may lack that history, and the case is rare: it takes a conflict that a van saved under 0.1 and had not delivered |
| **Hold it for review, whatever the policy is** | Chosen. It loses nothing, and an honest one costs an `accept` |

Review lets a commit through if a van's ledger says that some depot has merged it. The forger could write that ledger too, so here only a depot's word counts.

**The limit.** A depot of an earlier release still merges such a commit, and the others then follow it. A local branch that merges the forger's branch shows the false name.

**Test.** `crates/core/src/replica/conflicts/false_names.rs` signs each of those commits.

**Cost.** If a lot was edited between a file's export and its move, the mover's name is missing from the dispute. Choose by `--side`.
