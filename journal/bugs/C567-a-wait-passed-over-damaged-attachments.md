# C567. A wait passed over damaged attachments

**Found by** a review of custody on the real programs.

**How it showed.** `wait --delivered` succeeded without a damaged photo whose record had been renumbered, or that was a hidden side. It also passed over carried photos on a volume that was not mounted.

**Cause.** It looked only at the value shown for the key in the label, and counted no damaged file of another crew.

**Fix.** It searches every value and side of the branch. Missing or damaged carried files are unconfirmed.

**Tests.** `a_wait_names_a_damaged_attachment_under_any_key_and_on_any_side`, `a_wait_counts_carried_attachments_whose_volume_is_away`

**Cost.** While a van has a damaged file of its own that no depot has, each wait scans the branch.
