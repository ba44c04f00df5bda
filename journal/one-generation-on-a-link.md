# One generation on a link

## The problem

Until commit 49bbd794, any release since 0.2 could link with any other. Each end named its abilities in `Hello`, and the code asked about them in 26 places.
That was under 1% of the code, but it cost more than its size:

- At least twelve bugs came from an old peer that half understood a new feature, such as F235, F578, R3, S76 and part of R201. Each patch left a rest that only upgrading that peer could end.
- It vetoed designs. A commit could not carry its saves, because a 0.3 depot would have stopped at the new rule. So the saves stayed on the van, which was the worst open loss.

## Options

| Option | Result |
|---|---|
| Keep abilities, and add one for each new feature | Saves, facts and spans would each need a fallback, and every fallback is the old bug |
| Refuse old links and old bundles | Removing the old bundle readers saved 83 lines in a trial. But a bundle may be a day's last copy, and it is the only way left to cross the gap |
| Refuse old links, and read old stores and bundles | Chosen |

Eight of the eleven abilities only meant "new enough". The other three say what kind of replica the peer is, and became `Profile`.
A refusal is its own error, so a member rests that depot and tries the next, and a joiner does not use up its invitation.

## How the old side's work comes forward

The doubt was whether a bundle in one direction is enough, since the old depot can never read a reply. We tried two routes on real processes.

| Route | Result |
|---|---|
| `bundle create --commits` on the old depot | It brought commits, held work, attachments and the ledgers that those commits were made on |
| Upgrade a backup of the old depot, and sync it | It worked too, but copies the whole store each time |

The manual gave the first, until it [turned out to leave work behind](upgrading-by-the-guide.md). `checks.mixed_fleet` plays the guide in random orders.

One wrong guess: we expected the last bundle to be all that an upgraded device needs. It has the mainlines that *delivered* commits were made on.
A device with unsent work on a later mainline of that depot waited, and said so, once the check had wiped the depot. That is the rule for any lost depot: revoke it, and the work merges on a footing.
So the manual says to upgrade the last depot, or else to revoke it.

## What stayed

`old_images` guards against a commit that a 0.2 disk image made. No such image can link any more, but its commits still come forward by bundle, so deleting the guard could bring back undone work.
Every released rule of merging stays too, since an upgraded van still sends commits that it sealed earlier.

## What it costs

The operator runs two half-fleets, and makes each decision twice. Conflicts grow with the length of the upgrade.
