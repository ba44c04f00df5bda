# H901. A depot's clone could not resume its dates

**How it showed.** With 60,000 commits, and links that were cut after 2 MB, a clone never finished.

**Cause.** It kept its source's dates in memory until it had them all. It also took any error from the source for an old release's refusal, and then finished with no dates.

**Fix.** Each page is stored aside as it comes. An attempt first asks again for the last arrival that it has, and starts afresh if the source's differs. An error fails the attempt.

**Test.** `crates/larchdb/src/tests/ageing/a_clone_resumes_its_dates.rs`.
