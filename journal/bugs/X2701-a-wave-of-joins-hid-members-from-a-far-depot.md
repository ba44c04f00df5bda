# X2701. A wave of joins hid members from a far depot

**Found by** an independent test of how depots pass new members on.

**How it showed.** Two depots were linked only through a third, and somebody joined every second. The far depot heard of no new member for as long as that lasted. Revoking the admitting depot there then shut an honest van out, unlisted.

**Cause.** A depot passed other depots' admissions on only after two quiet seconds.

**Fix, in part.** It now does so after 15 to 17 s, quiet or not. A revocation inside that time still shuts the van out until it is given a new key. Passing each on at once would bring back a cost that grows with the square of the depots.

**Test.** `joins_that_never_pause_are_passed_on_too`. [The script that found it](../../checks/open_bugs/a-wave-of-joins-hides-a-member-from-a-far-depot.py) still fails.
