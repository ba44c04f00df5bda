# A47. A van under a low link rate was called behind after a whole sync

**Found by** an audit of the clients. e7d3cb9 has it too.

**How it showed.** At 64 to 256 kbit/s, a van uploaded a day and took the depot's mainline. The page said "1 behind" until its next call.

**Cause.** The van names its new mainline in its last news, and gave that 20 ms to leave. The throttle was still paying for the upload.

**Fix.** A visit that succeeded waits until its notices have left the queue, or the link has ended.

**Test.** `a_van_under_a_link_rate_is_up_to_date_after_its_sync`, in `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`. It fails without the fix.

**Cost.** Under a rate, a sync ends later by the time of about one record: two seconds at 64 kbit/s, by calculation.

**What failed.** The test's first form, at 128 kbit/s, passed without the fix. It now uses the lowest rate, where the fault showed in every run.
