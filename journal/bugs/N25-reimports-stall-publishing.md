# N25: importing a table again each day stalled publishing

Found by an audit.

**How it showed.** Each day a van imported 1,200 rows over the old ones, and added a photo. The depot's seconds of processor for the day's
sync were 0.1, 0.1, 2.3, 5.1, 10.1, 16.6 and 26.9. No van got any mainline meanwhile.

**Cause.** Each import is a large loss, so the mainline before it is kept for 45 days. Before publishing, the depot encoded the step
from every such mainline, in case one was cheaper. A budget stops an encoder only when it gives a block, so each try compressed all
that had been added since.

**Fix.** `promising_bases` takes a sample of the step, and picks the one mainline from which most values come back. The step is encoded
from there only if the sample is a sixth smaller against it, and draws on it only if enough values would be picked, as before. So there
are two tries at most, and none for an ordinary import.

**What was not done.** Publishing the plain step first: vans would then download it while the cheap one was being made.

**Cost.** A step that brings back values from two different losses, where neither mainline has both, draws on the one that the sample
prefers, which may not be the cheaper.

**Test.** `a_table_that_is_imported_daily_is_encoded_against_no_earlier_day_unless_that_comes_back`, in
`crates/larchdb/src/exchange/after_losses.rs`.
