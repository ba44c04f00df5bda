# N89. A depot went on fetching a commit that it had

**Found by** the simulator: `--replay 19001309`, one of 3,000 fresh seeds. That seed is its test.

**How it showed.** A commit of 4 MB reached a depot by another way, and its fetch over a thin link went on for minutes.

**Cause.** Only [vans gave up](N48-a-settled-fleet-keeps-talking.md) a fetch, and only when mainline moved.

**Fix.** Every long fetch looks now and then whether its commit is here.
