# C3344. A wait called a photo on an unmounted volume damaged

**Found by** an independent test of the operator's tools.

**How it showed.** With the volume of attachments not mounted, `wait --delivered` exited with 8 and said to attach the photo again. That fails meanwhile, so the only way out that the manual gave was to delete the key. Larch 0.4.0 does the same.

**Cause.** The wait took any file that could not be read for damaged.

**Fix.** It fails as `sync` does, and names the volume.

**Test.** `a_wait_names_the_volume_and_calls_no_file_damaged`.
