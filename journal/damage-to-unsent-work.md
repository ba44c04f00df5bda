# Damage to unsent work

## The problem

Repair asks a peer, and no peer has a van's unsent edits. One flipped bit among 500 of them stopped that day's work, and all later
work, in 29 of 120 tries.

## Options

- *Store unsent work twice.* Every save would pay for a rare event.
- *Skip the damaged node, and name its range.* Simple, but a damaged root's range is every key.
- *Use the undo log,* which after a collection is a second copy already. Replaying it gives a tree whose hash proves whether
  anything is still missing.

The last two are used together. A commit is made again from the log too, rather than being turned back into saves, because a depot may
already hold its child and would wait for it for ever. Turning it back is the last resort, and only for a van's own commits.

With 500 `put`s, a collection and one random bit flipped in their segment, all 500 edits and a later one reached the depot in 120 of
120 tries, through the command line. A range is lost only when the log lacks the saves as well, as it does after 1,000 more.

## What went wrong

A diff that ends exactly at a node's last key also opens the next node, which is the damaged one. That key is now looked up alone.

The tests also hit the catalog of records, which nothing can make again. That remains a limit.
