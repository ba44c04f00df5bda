# Telling a driver when to switch off

**The problem.** `serve` runs in one process and the driver types in another. `status` could say which commits a depot had taken, but not
how much was left, and a script had nothing to wait on. A van also had to be given every depot's address by hand.

## Progress across processes

| Option | For | Against |
|---|---|---|
| A record in the store, each second | One mechanism | An `fsync` a second, wakes every watcher, fails on a full disk, and outlives a killed server |
| A control socket | Always fresh | A second protocol and its permissions; long paths do not fit a socket's name |
| **A small file that the server rewrites and holds a lock on** | No sync, and the kernel says when its writer has died | Up to a second old |

Orders go the other way as ordinary records, since they are rare and must outlast a restart. The server already polls the store.
We reasoned about these and built only the last.

## What "current" means

The easy rule compares the van's mainline with what its depot last announced. That is wrong just when it matters: a depot that froze ten
seconds ago, or one with a save that it has yet to publish, both look caught up. So a wait takes a numbered ticket, and the server answers it by asking a depot.
For "current" that hurries the depot's merging, and 800 waiting drivers would keep it from ever forming a large step. The server
therefore asks only when the van has all that it knows of. We have not run a night in which every van waits.

## Two wrong guesses, and receipts

We first held that "delivered" needs no round trip, since a depot's word that it holds a commit does not go stale. It does, when the depot is restored from a
backup: the wait ended at once, and wiping the van then lost the work. We also let a neighbour answer "current" from what it had last heard, which is wrong
for the 15 seconds that a silent link takes to close. And the answer was a count of commits, which says nothing after a split. All three were one mistake: the answer
was neither fresh nor the depot's.

| Option | For | Against |
|---|---|---|
| Forget a depot's word when its link reopens | No new message | A commit that has come back in mainline has no word to forget, and relays are still trusted |
| Ask whether the depot has had the van's mainline | One hash | After a split or a restore it never has, so a van could not switch off until the depots had met |
| Always list the van's commits | Exact | A scan of the ledger, and every commit that the crew ever made, for each wait |
| **The hash first, and the list only if the depot does not know it** | Exact, and one small round trip on a usual night | Two forms of question |

We reasoned about these and built the last. The depot signs the question with its answer, and the question has a nonce, so vans can pass it on unchanged.
A depot holds a question for up to ten seconds while its commits are arriving, so the wait ends one trip after the upload does.
The price is that `wait --delivered` no longer succeeds on a van with no link, even if all its work was delivered last week. `status` still says what was last heard.

The simulator starts waits at random, and checks each that succeeds. To test that check we made the depot vouch for any mainline, which is the old bug. Random waits found
nothing in 1,500 seeds, since few began just after a restore. With half of the vans starting one then, 10 of the 1,500 failed, and none without the bug.

A ticket outlives a waiter that gives up, and at first the server asked about it every few seconds for ever, if the crew had merged a revoked van's commit.
The simulator saw a fleet that never went quiet. The pause now grows fourfold while nothing changes on the van or its links.

A wait also makes the server seal saves at once, where it might otherwise rest for a minute. The waiting process reads only its ticket.

An upload's size is shown only once the commit has been encoded. Edits times a usual size would be out a thousandfold for large values.

## A rate for each link

One budget for all of a replica's links was the other choice. On a depot, hundreds of links would then queue for it, and some would be silent for long enough to be
closed. Downloads are limited by reading slowly, which needs no word from the peer.

## A link is judged by its own speed

A link counted as busy at 100 KB a second, so a full link of 0.25 Mbit/s was idle: its van kept trying other depots, and its commits were asked for twice. It is now busy at
two fifths of the best that it has kept up for four seconds, over its last minute or so of work.

We guessed that this was the whole change. A simulated night then failed, in which a van had drawn a path of 20 KB a second, and had used to escape it by a trial.
A link cannot tell at which end it is thin. So a long download gets one trial in any case, unless the van's other links show that its speed is usual.

## Learning depots

Addresses could have gone into signed certificates, but they change more often than keys do, and a wrong one only costs a dial. Gossip with timestamps would
let a stolen depot plant an address that nothing could replace. So each depot names only itself and the depots that it has been linked to, the last word wins, and a van
checks that whoever answers is a depot. An operator who lists several addresses has chosen, and the van adds none.
