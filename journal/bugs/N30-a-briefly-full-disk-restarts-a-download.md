# N30: a disk that was full for a second restarted a download

Found by the scenario `steps` of `checks`. The fix of N5 caused it.

**How it showed.** The scenario's faults cost 1.39 to 1.48 times the bytes of a calm van. Its bound is 1.4, and they cost 1.09 before the fixes.

**Cause,** by a trace of every removal with its process. Each came from the `larch gc` that the scenario's clients run five times a second. A collection
dropped every download if the disk was full at that moment. By reading, a server's own collections did the same, and so did a step whose write failed.

**Fix.** A server or a sync holds the lock `Downloads`, and collections then spare downloads on a full disk. The holder looks each second, and gives them up after ten
full looks in a row. A try that fails for want of room, having itself taken under half of what it began with, waits as long for the room to return. The scenario
costs 1.09 again, and has its bound back.

**Tests.** The scenario, and `a_briefly_full_disk_costs_no_download` and `a_server_frees_its_download_when_the_disk_stays_full` in the simulator's `episodes.rs`.

**Cost.** Beside a server, a crew waits up to ten seconds for a download's room, whatever it runs. A van resumes at most eight times at one mainline, since under a quota
writes fail although there seems to be room.

**What failed.** Waiting five seconds in `learn_from` and before a server's collection changed nothing, since another process did the dropping. That wait also failed
the simulator's `NightsEnd`, in seed 204. `make_room` was suspected next, and the trace never showed it.
