# T203: lineage showed a limited member other ranges

**Found by** a review of devices.

**How it showed.** After a join across a border, `scan` printed the other district's records.

**Cause.** A lineage holds every record of its change, and is stored under each parent.

**Fix.** A depot screens a limited member's slice and histories. A lineage that names another range is replaced by a short hash. Storing only hashes was rejected, since it would not cover existing lineage, and older releases could not resolve it. The member cannot split, join, resolve or revert with a withheld lineage, so the office must. A 0.3 device does not know that, and could overwrite one. A first slice is now read in full, and later ones where they have changed.

**Test.** `lineage_and_messages_tell_nothing_of_other_ranges` in `a_member_stays_within_its_limits.rs`.
