# A46. The page said Healthy while a commit was barred

**Found by** an audit of the clients, which also saw by reading that it ignored a member that is ahead.

**How it showed.** `status` asked the operator to accept or write off a revoked van's day. The page said "Healthy" and "None is held up", and every metric was 0.

**Cause.** The page had its own list of what needs attention, and two more of what is outstanding. Each lagged behind `status`.

**Fix.** Any warning of `status` makes the heading *Needs attention*, and is quoted in place of the page's own sentences. `larch_warnings` counts them.
One list of outstanding work serves the heading and the tile. It has barred commits, and members that are ahead.

**Tests.** `every_warning_of_status_needs_attention` and `a_member_that_is_ahead_has_work_that_this_mainline_lacks`, in
`crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`. Both fail without the fix.

**Cost.** A new depot needs attention until its recovery key is taken away. `/health` is as it was, so a warning takes no server out of service.
