# One way to choose how mainline reaches a van

**The problem.** In 0.1 a good night cost about one delta, and ordinary bad ones cost from 3 to 3,000 times that. Each cliff sat at a
threshold that had looked reasonable by itself. A step of over 4 million edits was encoded only on demand, by when its base was gone. The net
change was counted only up to 20,000 keys. Deltas expired after 45 days. Each mainline had one step out of it, so a direct step threw away
the one that a van was downloading.

**The choice.** Steps form a graph, and nothing in it is replaced. A van says which mainlines it holds and which bytes have arrived, and gets
the path with the fewest bytes left. Every other feature only adds an edge or a start: joined steps, direct steps, the version before a loss,
the van's own commits. [The manual](../docs/evidence/night-costs.md) has the figures. The options below were weighed by reasoning, and only the
ones in bold were built.

## Resuming

| Option | Why not, or why |
|---|---|
| The van stores its step and insists on it | It would finish a 4 GB download whose values had since been deleted, and needs a rule for giving up |
| Never change a stored route | The same waste, and no direct steps |
| **Price each step by what is left of it** | Resuming and giving up are one comparison, and the van keeps no new state |

That left two costs in each restart. The route was listed again, at 200 bytes a step, and it grew while the van downloaded: after a thousand restarts the list alone would have filled a link
of 200 KB. It now comes 16 steps at a time, and the van asks for more only when fewer than that are queued. The piece under way was lost too. Halving the pieces would have changed the id of every stored parcel, so
the van keeps the start and asks for the rest. Our first version kept a spoilt start on disk and tried it again for ever, which its test caught. Together they took the worst shape from 1.24 to 1.06.

## A long absence

We had ruled that no mainline is rebuilt merely to improve on stored steps, and put the misses down to signatures and the codec's learning. Another part is in the ranks: among 250,000 keys, one of 1,000 edits
needs about 9 bits to say where it is, and one of 60,000 under 4. For edits of two bytes no trimming of a step recovers that. So the guess at a direct step's size now allows for it, and is made from the ledger alone, before anything is rebuilt.

| `short`, over direct | 60 nights | 300 nights |
|---|--:|--:|
| Each night's step | 2.07 | 3.93 |
| **One step from the rebuilt mainline** | 1.04 | 1.06 |

The price is the depot's work, while the van waits. We have not timed that at full size, where the bound on undone commits is about 20 nights of 800 vans. Beyond it a van still takes each night's step.

## When a direct step is worth encoding

Encoding is given a budget of five sixths of the route, and stops when it passes that. So a wrong guess costs time and never bytes. But the
van waits meanwhile, so on an ordinary night the depot must not even try.

| Guess at the net change | Trouble |
|---|---|
| Count differences up to a bound, as 0.1 did | The bound is the cliff |
| Count differences in sampled ranges of keys | Crews work by street. Sixty-four ranges of 2 billion keys often miss most of a night, and the depot would then encode it for nothing |
| **Sample 256 of the commits' edits, and see which are still there** | It needs the commits, which a depot has. It sees only values that are gone, and not a field that was changed and changed back among other edits |

## A van from the other side of a split

The new depot never had the van's mainline, but it has every commit in it.

| Option | Why not, or why |
|---|---|
| Merge forward from where the depots parted | At full size that version is soon dropped. The depot cannot know to keep it, since it does not know of the fork until afterwards |
| Fetch the other depot's steps | That depot's failure is the usual reason for the move |
| Send the van the missing commits | Vans would have to merge as depots do, and keys would not travel as ranks |
| **Undo, from the newest mainline, the commits that the van lacks** | It needs nothing old. The mainline's id checks the result |

For nearly every key, the first undone write records the state to go back to. Where that write had not seen another that stays, the key is settled
again by the code that merges. We first planned the forward merge, and dropped it on seeing that it fails whenever a collection has run.
The same rebuilding serves a new or restored depot that has no steps.

**Following the other chain on the side** looked free, since the link is otherwise idle. The guard on bytes showed what it costs. Say the van's chain has `a` edits
since the fork, and the other `b`. When the depots meet, the van needs `a` again from the side, or `b` again from its own mainline.

| Option | Bytes | Left to download when the depots meet |
|---|---|---|
| Always follow, as at first | `a + b`, and the smaller again: up to 1.5 times | `a` |
| Never follow | `a + b` | `b`, which can be most of a night |
| Follow, and end with a step that draws on both chains | a little over `a + b` | little, but the depot must rebuild a mainline for each van first. Not built |
| **Follow once `b` is three times `a`** | at most 1.25 times | at most `3a` |

A bundle cannot be asked for its ledger, and its maker does not know where the fork was. The whole ledger grows for ever, and the ledger that a depot
has called safe never reaches a van that only carries bundles. So a bundle lists its last 2,048 commits, by six bytes each, against earlier ledgers at doubling distances.

## A wipe and its revert

The step from before the wipe is built when the revert is published, and is announced as the head. Had it been built on request, vans that were
linked would never have asked: they take the announced step. And a van that is weeks behind needs it too, when the depot has long dropped its base.
The plain step from the wiped version is encoded as well, for vans that had no room to keep the old one. At full size that delays the revert's
publication by as long as encoding all the data takes, which we have not measured.

At first a step had one base, and we expected the trouble with that to be the revert, which repeated all work merged since the wipe. The guard's traces showed that
the wipe's own night was the commoner miss, with about half of all costly nights. Each edit to a wiped record travelled as a whole value, so a step of 250 edits took 8 to 12 KB in place of 4.

| Option | Why not, or why |
|---|---|
| Start every later step from before the wipe | Each repeats all those before it |
| Teach the codec a second base | Every part of it, and the blocks of conflicts, would need to know |
| **Pick keys from the second version, and then take an ordinary step from the blend** | The codec is unchanged: a pick is encoded as a deletion from that version. The picked leaves are written twice |

A claim's layout is stored and signed in format 1, and a second id would cost every ordinary step 32 bytes. So `from` holds half of each id. That gives the step its own key in the table,
a scan by the first half finds all steps from a mainline, and a wrong match can only fail the check of the result.

What counts as a loss is a threshold, and we could not remove it: a van has room for about one old version, and cannot keep one for every edit
that might be reverted. Below it, a revert costs its own bytes, which is at most an eighth of the data.

## A van's own upload

We first treated the van's branch as one more start, which the depot rebuilt by undoing the others' commits (6267a84 still has it). That brought other crews' work twice if the
van had taken it during the upload. It also needed the branch to be exactly a mainline, and a branch that has met a conflict is not: only a depot knows who wrote the other side.
A step that draws on the commits themselves needs no rebuilding, and has neither fault.

Such a step is encoded for one van. Its neighbours cannot fetch it from the van, and the van then lacks the usual step to serve a neighbour that has no depot. So it is kept for
uploads that are large, and the ordinary day still comes back inside the shared steps, where it is one part in 800. In a fleet of five it is one part in five. To use it there too, the depot would have to
tell a van when to ask, or all 800 would ask about each of a night's first steps, and the van would have to encode the usual step again. That is not built.

We also tried having a van work out any step in its route that holds only its own commits (6267a84). A claim does not say whose commits a step holds, so the van guessed from the count of edits,
and put off that download. One conflict spoils the result, so it spared only 51 of 2,407 steps in the guard, counting those that a van could already work out at the head. And in the fleet runner every crew
makes as many edits as any other, so nearly every van guessed wrong. The download then joined the back of the queue, and nothing was applied for 45 s of a 58 s night. We had reckoned the cost of a wrong guess at a second. It is gone.
