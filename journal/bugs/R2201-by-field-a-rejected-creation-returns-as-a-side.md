# R2201. By field, a rejected creation returns as a side

**Found by** `python -m checks.taking_back`, seed 5139. It is open.

**How it showed.** A crew deleted a record, created it anew, and put the first record back. One run rejected all three commits. The crew's later deletion and creation were accepted, and the rejected record became a side of a conflict. Nothing is lost, and it does not show without merging by field.

**Cause.** Not traced. Cancelling the put-back seems to leave the later writes as if they had been made on the rejected creation. 0.4.0 passes this story, since its runs left put-backs alone, which was R2007.

**What may fix it.** A run need not cancel a put-back if it also withdraws all that the put-back had. That has not been tried.

**Test.** `checks/open_bugs/by-field-a-rejected-creation-returns-as-a-side.sh`, which is expected to fail.
