# A206. A scan gave 304 though its rows' marks had changed

**Found by** the review of clients.

**Cause.** A version's tag does not cover guesses.

**Fix.** An answer that may have marks gets a tag that no `If-None-Match` matches. `If-Match` takes it as the version's.

**Test.** `a_scan_is_modified_when_its_guess_is_confirmed`
