# C2340. A reply spoke for a bundle that was never applied

**Found by** an independent test.

**How it showed.** A round's first bundle was cut short. The retiring depot applied the reply, and exited with 0.

**Cause.** A reply reads only the header of the bundle that it answers, and repeated what that claimed to carry.

**Fix.** A depot records the last bundle that it has applied whole from each other depot, and repeats the claim only for that one.

**Test.** `a_reply_does_not_speak_for_a_bundle_that_was_never_applied`.
