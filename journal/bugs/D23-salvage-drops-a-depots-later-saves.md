# D23. `salvage` drops what a depot merged after a lost commit (open)

**Found by** a tester, in this round.

**How it showed.** One sector of a sole depot's log was zeroed. Of the 20 intact saves after it, all came back if they had not been
merged, and none if they had. e7d3cb9 loses them too.

**Cause.** Salvage keeps only the later branches, and takes from each what its own mainline lacks. On a depot that is nothing after
each merge. Later tags and vans' commits go too.

**Why it is open.** Saving the mainlines' difference as the depot's own joins could turn a whole night into conflicts. The later
`commit/` records could go back into the inbox, but their parents, their mainline or a revocation may be in the lost part, and
that needs the checks of a commit that arrives from a peer. The docs now say what salvage keeps.

**Tests.** `checks/open_bugs/salvage-drops-a-depots-later-saves.sh`, which is expected to fail.
