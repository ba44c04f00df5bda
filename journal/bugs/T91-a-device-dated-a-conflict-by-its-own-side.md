# T91. A device dated a conflict by its own side

**How it showed.** On a device, `resolve --until` settled a conflict whose other side was saved after that time.

**Cause.** A conflict's time was the latest of those that were known, and a device does not know other members' commits.

**Fix.** A conflict has a time only if every side has one. A device refuses filters by date, since it would find too few.

**Test.** `a_device_refuses_to_choose_conflicts_by_date`, in `crates/larchdb/tests/merging/conflicts_can_be_counted_and_filtered.rs`.
