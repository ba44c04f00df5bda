# V228. A restored device called a sound reply damaged

**Found by** the simulator, with `--devices`, at seed 5600.

**How it showed.** `bundle apply` said that the bundle was malformed.

**Cause.** A reply leaves out the edits of the device's own commits, and the restored device lacked one.

**Fix.** It says that it was restored, and asks for another round.

**Test.** `a_reply_from_before_its_restore_is_not_called_damaged`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
