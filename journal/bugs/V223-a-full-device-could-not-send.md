# V223. A device on a full disk could not send its work (partly open)

**Found by** the review of known faults, on the real programs.

**How it showed.** `sync` sent nothing, and blamed the depot.

**Cause.** It fell back on a van's request, which no server answers for a device.

**Fix.** It borrows the disk's reserve, and only delivers. A commit with no room for a parcel goes from memory, if it encodes to under 32 MB. That sends its commits, and as many saves as the reserve can copy. It says what is left.

A van with no room seals two whole versions. A device's are only slices, which a depot would take for mainline's. So it cuts the saved keys out of them, which shares the nodes wherever those keys adjoin.

**What is left.** Scattered saves share no nodes, so they need a copy. The reserve was tried, and is too small for 5 MB of them. Not tried: a reserve that follows the open saves, or making the copy in memory at each sending.

**Test.** `it_sends_its_work_from_a_full_disk` and `it_sends_many_uncommitted_saves_from_a_full_disk`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
`it_sends_many_scattered_saves_from_a_full_disk`, beside them, is expected to fail.
