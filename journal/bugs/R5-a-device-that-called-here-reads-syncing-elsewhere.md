# R5. A device that delivered its work here can read "Syncing elsewhere"

**Open.** It should read "Behind". No data is affected.

**Found by** looking at the status page of a depot with 17,181 members, of which 14,604 were so.

**Likely cause.** Work that merges no earlier than a member's last link counts as having come another way, unless the member offered it on that link. A device makes no offers.

**Test.** `checks/open_bugs/a-device-that-called-here-reads-syncing-elsewhere.sh`.
