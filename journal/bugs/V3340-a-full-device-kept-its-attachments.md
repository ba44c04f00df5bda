# V3340. A full device said that its work was delivered, and kept its attachments

**Found by** an independent test, with a script on real processes.

**How it showed.** A device with no room for its next slice sent the reference to a photo at every `sync`, and never the file. It said that its work was delivered.

**Cause.** A device has its own delivery from a full disk, which lacked the step that [C213](C213-a-full-van-never-sent-its-photos.md) gave to a van's.

**Fix.** It sends its attachments too, and says if any are left.

**Test.** `it_sends_its_attachments`, in `crates/larchdb/tests/room/a_full_device_frees_itself.rs`.
