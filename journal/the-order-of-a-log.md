# The order and dates of a log

## The problem

A log went by height. A van that returns after a week makes a commit of last week's height, so `log -n 3` did not show
the newest work. A commit was dated when it was sealed, so a save that waited 20 days for a link was dated today. And a
key's history was built whole: with 800 sides for five nights it was one message of 334 MB, which no link accepts.

## Order

The ledger cannot hold the order of merging, because depots that merge in different orders must get the same ledger.
So each replica notes for itself which mainline brought each commit, and when. That is two small trees, by place and by
commit, written in the batch that moves mainline, and a record for each mainline. Nothing drops them.

That is the true order on a depot, and on a van that follows each step. But a clone gets all history as one mainline, and
a van that was away gets a week as one. Commits that arrive together need an order too:

| Option | Fault |
|---|---|
| Height | The first fault again, on just those replicas |
| The author's clock | A van whose clock says 1970 lists its commit below the ones that it had seen, which the log promises never to do |
| Send the depot's order | Bytes for every van every night, and depots disagree |
| **The time of sealing, but never earlier than that of a commit it had seen** | One clock in 2099 drags all later commits to 2099. They then tie, and go by height as in 0.1 |

The last costs one to three bytes in a summary. Its failure touches only commits that arrive together, and breaks no promise.

The depot's index of writers also lists each step's commits for ever, and could have ordered all of 0.1's history.
It has no times, vans have no index, and reading it would make the upgrade's time grow with history. So the upgrade dates
only the mainlines that are still kept.

## Dates

A commit now has the times of its first and last save. A time for each key would be exact, but would cost every van bytes
for every edit. Sealing yesterday's saves when today's first one comes would be exact to a day, but would change what
`commit`, `diff` and `undo` cover behind the crew's back. So a commit whose saves span several days shows that span.

## Long histories

A history walks the log in searches of 256 commits, growing fourfold to 65,536, and reads each write only when it is asked
for. A peer answers with a page of about 4 MiB and the commit to go on from, and keeps nothing between pages.

The first version of a page counted the weight that merging uses, which leaves out a side's authors. A side that 800 vans
agree on is nearly all authors, so the page now counts encoded bytes. A single write can be larger than any message, with
two values of 64 MiB, so such a write travels alone and in parts.

A search starts from the newest run of the index, so a page deep in history first passes over the runs above it.

## What a van forgets

The two trees cost 81 bytes a commit, which is twice the ledger. So a van that has placed 16,384 commits notes its ledger, and a week later drops the places up to there.
Those commits join the undated ones, whose list is that ledger and shares nearly all its nodes with the current one. A count alone would not do, since a busy fleet makes that many in half an hour.
A new van in such a fleet keeps no places from its clone. Each further commit then adds 44 bytes to it, where Larch 0.2 took 121. A van that has followed for years has not been measured.
