# T95. A device saved again edits that had been rejected or reverted

**How it showed.** A device heard that its slip was rejected, and then synced with a depot that lacked that mainline. The slip was back there, and after a rejection it stayed once the depots had met.

**Cause.** A device has only its own commits, so nothing that it saved again withdrew the slip.

**Fix.** A device that has been told of any work taken back compares its merged writes with the mainline that it is leaving. It repeats none whose key is back as it was before.
Doing that with no notice would drop a write that somebody had merely changed back, in a commit that may be lost.

At first notices lasted a week, and a cloned server had none from before its clone, so older slips were still repeated. Now every replica keeps each member's highest 16 for good, and a clone reads them from its ledger. Only showing them ends after a week.

**Test.** `edits_that_were_reverted_or_rejected_are_not_saved_again`.
