# V2133. A served device with a full disk sent none of its commits

**Found by** an independent test.

**How it showed.** The device had a commit, and later saves with no room to be committed. In 75 s, `serve` sent nothing. A one-off `sync` sent the commit.

**Cause.** Both tasks of a link sealed the saves before they delivered, and stopped when that failed.

**Fix.** A fault of the device's own disk now leaves the saves unsealed, and the delivery goes on. No wait ends meanwhile, and the task that tends the branch reports the fault.

**Test.** `its_server_sends_its_commits_though_later_saves_have_no_room_to_be_committed`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
