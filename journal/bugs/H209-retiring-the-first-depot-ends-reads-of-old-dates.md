# H209. Retiring the first depot ends reads of old dates

**Found by** the review of the manual.

**How it showed.** Once the founder was retired, no replica could read mainline at a date before the second depot was cloned.

**Cause.** A clone had every commit, but only its own record of when mainline took them.

**Fix.** As its last step, a depot's clone asks its source for that record, and for the times that the source has lost. They replace its own in one batch. A mainline that is made again is still checked against its hashes. A separate table for inherited dates was rejected, since every reader and each further clone would have had to join two.

**Cost.** Two new requests. The clone takes three more round trips, and one for each 2,048 steps or commits. It stores as much for them as its source does.

**Limit.** A depot that was cloned earlier gains nothing.

**Test.** `a_cloned_depot_reads_the_dates_of_its_source_and_so_does_its_own_clone`.
