# R1144. A rejection let in an earlier slip

**How it showed.** A crew imported a wrong file over 50 keys, with a limit of 10. It then wiped those keys, or repaired them and made another slip. `reject` brought the 50 wrong values into mainline.

**Cause.** The proposal weighed each key's net change, and nothing judged the earlier saves that a rejection brought back.

**Fix.** The proposal grows until what it leaves passes both limits. A batch that only puts old values back is no part of a slip.

**Test.** `no_second_slip_merges_with_a_rejection`.
