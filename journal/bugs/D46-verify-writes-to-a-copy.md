# D46. `verify` writes to an unused copy

**Open.** Found by a tester of the repair to A44, which caused it.

**How it shows.** A raw copy has a deleted branch's commit set aside. `verify` on the copy changes its log. No loss or wrong answer was seen.

**Cause,** by reading. `take_back_readable_commits` does not ask `is_fresh_copy`, as `take_back_edits_if_able` does. That is the fix left to try.

**Test.** `checks/open_bugs/verify-writes-to-a-copy.sh` is expected to fail.
