# N90. A van could not find a commit after a hasty write-off

**Open.** It has no test of its own yet.

**Found by** the simulator: `--replay 19001775`, at a4014a3b and at 2b5b9e12.

**How it shows.** A depot writes off five commits that a van has in its mainline. The van takes that mainline, and takes back a commit of its own. A second later the commits merge after all,
and a read of the van fails with "no commit is called", naming the first of them. It is not known whether Larch or the check asks for the wrong thing.
