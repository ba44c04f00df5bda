# R5. A device that delivered its work here read "Syncing elsewhere"

**Found by** looking at the status page of a depot with 17,181 members, of which 14,604 were so.

**Cause.** Work that merges no earlier than a member's last link counts as having come another way, unless the member offered it on that link. A device's deliveries were not noted as offers. Now they are.

**Test.** `a_device_that_delivered_here_is_behind_and_not_elsewhere`.
