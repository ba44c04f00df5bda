# N132. A hung disk could stop a server's links

**Found by** reading `ledger_named_by`.

**Cause.** Opening a session can wait for the disk. Nine places did so on a task of the network and not in a job. A few of them at once would take every thread, and the server could then not say that its disk hangs.
They were in fetching a tree, repairing one, starting to serve, and each place that fetches a ledger or a mainline.

**Fix.** They use `larch_net::glance`, which is a job that takes no simulated time.

**Test.** The simulator's `DiskIsLeftToJobs` fails any seed in which a server opens a session outside a job, and names the callers. It found one of the nine, which a search of the sources had missed.
It does not see the code that only sockets reach, or a read through a session that is open already.
