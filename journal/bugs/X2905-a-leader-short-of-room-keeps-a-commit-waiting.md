# X2905. A leader that is short of room keeps a follower's commit waiting

**Found by** an independent test, with a script on real processes.

**How it showed.** The leading depot had 40 MiB free, and a van delivered a larger commit to a follower with plenty of room. While a device made two small commits a second, the large one had not merged after 100 s.
It merged 7 s after the device stopped. Neither depot's `status` said why it waited. Larch 0.4.0 does the same.

**Cause.** A follower merges by itself only if its leader makes no progress, and any tick counts as progress. That goes for `watch_leader`, the `Patience` of `wait_for_turn`, and `Starved`. Nothing asks how long one ready commit has waited.
By reading, a commit that only the leader has set aside waits in the same way.

**Open.** We considered two fixes, and built neither:

- The leader names in its `Bearing` the commits that it has no room for, and a follower that could merge one passes that leader over.
- A follower goes by the commit's waiting time alone. That would fork the chain in a paced night, where commits wait on purpose.

**Test.** [a-leader-short-of-room-keeps-a-followers-commit-waiting.py](../../checks/open_bugs/a-leader-short-of-room-keeps-a-followers-commit-waiting.py), which is expected to fail. On an overloaded machine it showed the bug in 3 runs of 7. We did not trace why the commit merged in the others.
