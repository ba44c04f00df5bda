# Saving edits again

A rescue or a salvage saves edits again when it cannot use the commit that held them. That commit, the *original*, may have left the replica.
Each earlier fix chose a fixed winner between the two, and each choice undid somebody's later work.

## The rule

**An edit comes back once, and not at all if a peer supplies it. Where it is in mainline twice, whatever has been done to either copy holds.**

- `sync` and `serve` first ask a depot for the nodes of all that is set aside. An edit that an original has brought is not saved again.
- A salvage notes the keys that it has brought back, and never touches them again. The later head is forgotten at once.
- The van withdraws one copy on each key: the one that nobody has reverted or replaced. Where both are untouched that is the original, unless only the original is in mainline. It alone chooses, so no key loses both.
- A depot carries the revert of an original over to the same writes of its stand-in, and the other way round. That needs no agreement with the van, since a
  reverted write is gone for good whatever the van withdraws.
- By field, a write that holds a reverted edit and a later one cannot be withdrawn, so the depot makes that record a conflict.

## Rivals

These were weighed by reasoning, and not built.

| Rival | Why not |
|---|---|
| Never save again a commit that may have left | A van with only bundles and a bad sector could send nothing more, since each later commit would wait for that one |
| Leave its edits off the branch until it turns up | The crew reads earlier values of sound edits, and deleting such a key does nothing |
| Save it again as joins | It needs a durable note of each sending. A lost bundle makes a conflict of every key, and the crew's next plain `put` is refused |
| A depot also settles corrections | Van and depot could each withdraw a different copy. A revert of the correction would then lose the crew's value |
| A merge rule by which two commits are one | Depots of earlier releases would stop at such a commit |

## What it costs

A stand-in's message names its first 160 originals. A depot that merges a stand-in or a revert reads the ledger down to that height. An original is kept
until retention drops it. The first `sync` after work was set aside opens one more link, and the depot searches its records for the nodes.
