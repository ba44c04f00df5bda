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

## Can a key be lost without being named?

With an experimental packing, the test once found keys missing outside the range that the error named. That test read only the first
range, and an error can name several. By reading, nothing else is possible: outside the named ranges the new branch is made from a diff that
either succeeds or fails whole.

To be sure, one to three bytes were flipped or made unreadable anywhere in a van's own segments, 3,000 times, in a day that also deletes keys and that the undo log
no longer has. Every key at the depot was then compared with what the van had saved. 782 rounds lost keys, 145 of them in several ranges, and none lost a key that was not named.
(`ROT_ROUNDS=1500` runs `wherever_rot_strikes_every_key_that_it_costs_is_named` at that length.)

At first, one round could not send at all. Two leaves were damaged, and one of them had just been made again from its commit, at another place. The search for
damage skipped it by its hash, and the diff then opened the damaged copy. The search now compares places too.
