# A19. The restore steps lacked a `chown`, and packaging failed

**Found by** an earlier review.

**How it showed.** A backup with another owner could not be verified. `cargo package --workspace` failed.

**Cause.** A step was missing from the manual. Cargo cannot package a crate that depends on one with `publish = false`.

**Fix.** The step is there. `larch-workload` and `larch-model`, on which other crates depend, can be published.

**Tests.** `checks/tests/test_release_steps.py` runs the manual's steps, and checks what the crates that can be published depend on.

**Cost.** A release of the whole workspace would include those two crates.

**What failed.** Dropping the dependency's version, as the review advised, only moved the failure to `larch-fleet`.
