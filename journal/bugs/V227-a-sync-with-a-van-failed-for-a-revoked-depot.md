# V227. A device's sync with a van failed once a depot was revoked

**Found by** the model of devices, in 10 of 7,500 histories.

**How it showed.** `sync` and `bundle apply` failed with advice to give the revoked depot a new key.

**Cause.** The van proved its slice by that depot's signature, and the device passed the refusal on.

**Fix.** A van offers no such slice, and a device passes over one, as it does an older mainline.

**Test.** `a_van_offers_no_slice_on_the_word_of_a_revoked_depot`, in `testing/model/tests/devices_keep_their_promises.rs`.
