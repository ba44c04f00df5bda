# A2190. A resumed watch missed a deletion in a range that came back

**Found by** an independent test.

**How it showed.** A device dropped a range, and added it again while its watcher was stopped. The watch neither expired nor reported a key that had been deleted meanwhile.

**Cause.** The cursor's version was found with today's ranges, so none seemed new.

**Fix.** A device's cursor names its ranges, and expires if the version is found with others. A bare stamp cannot name them. So a device that adds a range lists the versions that it had until then, and their stamps expire. The present stamp never does, since a new scan would give it again.

**Test.** `nor_is_one_that_resumes_after_a_range_has_come_back`.
