# A208. Unread checkouts filled a depot's disk

**Found by** the review of clients.

**Cause.** Their temporary files counted against nothing.

**Fix.** Each file claims its size as it grows, and all share half of the free room. Their stalled readers count as in the way.

**Test.** `unread_checkouts_leave_room_on_the_disk`
