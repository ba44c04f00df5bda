# R343. The simulator misread the rejection of a put-back

**Found by** `larch-sim --review`, in seeds 59, 65, 115 and 274 of the first 300.

**Cause.** A wipe of a key that its crew had just added is a put-back, and a rejection cancels that. The simulator recorded a revert, and so expected the key to stay deleted.

**Fix.** It records a cancellation. Larch is unchanged.

**Test.** Those seeds.
