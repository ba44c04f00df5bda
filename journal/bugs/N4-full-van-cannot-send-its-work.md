# N4: work that was larger than a van's free room could never leave it

**Found by** an earlier review.

**How it showed.** A crew saved photos until its disk was over half full. `sync`, `serve` and `bundle create` all failed for want of room.

**Cause.** Sending wrote the work twice more. Sealing copied the edits into the commit's own trees, and packing wrote a parcel.
The reserve that both could borrow is at most 12.5 MiB.

**Fix.** Each has a form that writes nothing but a record. Saves whose copy does not fit, even after a collection, are sealed as the two
whole versions, as a bulk load is. A parcel may take a third of the free room, and beyond that the commit goes as its stored
trees, which are lent in memory. The receiver makes the change afresh from those, and checks it against the commit's id.

**Tests.** `work_that_is_larger_than_the_free_room_is_delivered` in `tests/transfers_fit_the_disk.rs`, and the simulator's episode `FullVan`.

**Cost.** Trees carry the old values as well as the new, with no patches. A commit that is sealed as whole versions makes every depot keep that
version for good, which in time can come to a further copy of the data. A depot of e7d3cb9 takes only bulk commits as trees.

**Limit.** Put-backs and local branches still needed room, until N28.

**Wrong guess.** The report blamed the parcel alone. Bundles never wrote one, and failed too, which led to sealing. Sharing large values between the
branch and the commit would spare depots the whole version, but does nothing for a backlog of small records.
