# A54. Errors blamed the wrong thing, or had no body

| How it showed | Fix |
|---|---|
| An unusable HTTPS key was blamed on the certificate, in the TLS library's words | Each file is checked by itself. The error names it, and says what would do |
| A sandbox without `statx` looked like a failed disk | The error names the call. `stat` is no substitute: it gives no time of birth, so a replica would take itself for a copy |
| A request that hyper could not parse got an empty reply | `http/unparsed.rs` gives it the usual JSON error |

**Tests.** `cli_errors_blame_what_is_at_fault.rs` covers the first two, and the tests of HTTP the third.
