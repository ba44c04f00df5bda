# N55. Behind a sign-in page, nothing said why there was no link

**Cause.** Failed dials were logged only at the debug level, since a van out of reach makes one every 3 s.

**Fix.** Each route keeps the last reason for each of its addresses (`sync/link/sockets/route.rs`). A new reason is logged as `unreached`, and a van's `status` and `wait`
show the reasons until the route has a link. An answer that is not Larch's TLS has an error of its own, which mentions sign-in pages.

**Test.** `the_log_status_and_wait_all_name_a_portal`.
