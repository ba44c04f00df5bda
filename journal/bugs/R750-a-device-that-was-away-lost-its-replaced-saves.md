# R750. A device that was away for a week lost its replaced saves

**Found by** the review of R201's third fix, with a script on real processes. No release has this bug.

**How it showed.** It got no commit, tag or word after its wipe was rejected.

**Cause.** A device learns of a rejection only from its server, which forgot it after a week.

**Fix.** The last 16 notices are kept, and a device is told of a rejection however old it is.

**Test.** `checks/tests/test_a_device_hears_late_of_a_rejection.py`.
