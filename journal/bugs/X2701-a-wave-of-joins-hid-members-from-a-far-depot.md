# X2701. A wave of joins hid members from a far depot

**Found by** an independent test of how depots pass new members on.

**How it showed.** Two depots were linked only through a third, and somebody joined every second. The far depot heard of no new member for as long as that lasted. Revoking the admitting depot there then shut an honest van out, unlisted.

**Cause.** A depot passed other depots' admissions on only after two quiet seconds.

**Fix.** A depot asks each other which depots that one has no link to, and passes on their admissions within 2 s. The first fix only capped the wait at 17 s, and a revocation inside that time still shut the van out.
Passing each on at once would bring back a cost that grows with the square of the depots.

**Cost.** While members join, one small request every 2 s on each link between depots.

**Test.** `joins_that_never_pause_are_passed_on_too`.
