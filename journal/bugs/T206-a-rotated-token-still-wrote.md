# T206. A rotated token still wrote and read through an open request

**Found by** the review of clients.

**Cause.** The token was checked once, on the request's head.

**Fix.** It is checked again for each piece of a body or a reply. A request that had wholly arrived before the rotation is still saved.

**Test.** `rotating_ends_a_body_and_a_scan_that_are_under_way`
