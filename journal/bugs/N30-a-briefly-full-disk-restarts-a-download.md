# N30: a disk that is full for a second restarts a download

**Open.** Found by the scenario `steps` of `checks`. The fix of N5 probably caused it. That stays, since a download that fills the disk for good was worse.

**How it shows.** The scenario's faults cost 1.40 to 1.48 times the bytes of a calm van, in six runs. Its bound is 1.4, and they cost 1.09 before the fixes. The excess
is about what had arrived at the two moments when the disk was filled. Nothing is lost.

**Cause,** by reading and by that sum. Partial downloads give way to a full disk, whoever filled it.

**What failed.** Waiting five seconds for the room to come back, in `learn_from` and before a server's collection. The cost stayed the same, so something else drops the
download, perhaps a collection that makes room. The wait also failed the simulator's `NightsEnd`, in seed 204. It was taken out.

**Test.** `checks/open_bugs/briefly-full-disk-restarts-a-download.sh`, which is expected to fail. It has the scenario's bound, unchanged. Until this is fixed the
scenario itself only prints the figure; put the claim back there then.
