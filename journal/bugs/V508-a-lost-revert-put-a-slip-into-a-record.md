# V508. A lost revert put a slip into a later record

**Found by** the review of footings, on the real programs. No release had it.

**How it showed.** The office reverted a device's slip in one field, the device edited another field, and the depot was restored. Mainline had the slip with that edit, and no conflict.

**Cause.** A footed write spoke for a field that it had left alone only if no write had ever given that value.

**Fix.** It also does if a write that it had surely seen had replaced the value. The two are then in dispute. This is part of rule 8.

**Test.** `a_lost_revert_puts_no_slip_back_into_a_later_record`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
