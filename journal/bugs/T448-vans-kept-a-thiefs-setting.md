# T448: vans kept a revoked depot's setting

**Found by** a review of the operator's tools.

**How it showed.** Two vans' edits merged by field, though the honest depot had that off.

**Cause.** A setting was judged only when it arrived.

**Fix.** A van turns merging by field off when it hears that the signer is out, until a depot in good standing gives its word. Meanwhile its edits may conflict needlessly.

**Test.** `a_revoked_depots_word_waits.rs`.
