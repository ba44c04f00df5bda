# Failures that no caller hears of

**The problem.** About 60 places carry on after an error, mostly so that a full disk does not end a link or fail a read. They logged every error at `debug`, which the service does not show. So a failing disk or damage there was invisible, and so was a panic in a detached task.

**The rule.** `Replica::carry_on_after` names what is expected: a full or read-only disk, a volume that is away, and whatever comes of peers and other writers. Any other error is counted in `failures_total` and logged when its reason changes. If it is this disk's fault, `/health` says `failing`.

| Option | Result |
|---|---|
| One counter for the process | Not built. Tests and the simulator run many replicas in one |
| Report these as the node's own failures | Not built. Those also make a node test its disk, and many of the places have no node |
| **A count on the replica, which health adds to the node's** | Chosen |
| Join every task, to see its panic | Not built. There are dozens, and the next one would be forgotten |
| **A panic hook in `larch serve`** | Chosen. It sees every thread |

**What stays.** Places that fall back to another way of doing the same work, or that only meet a link's errors, still log at `debug`. So does the record of revocations, whose folder may be unwritable on purpose.
A program that embeds a server must call `Node::count_panics` itself. Release builds still do not check for overflow, since its cost to a night has not been measured.
