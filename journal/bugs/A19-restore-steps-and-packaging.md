# A19. The restore steps lacked a `chown`, and packaging failed

**Found by** the review before this round.

**How it showed.** A backup with another owner could not be verified. `cargo package --workspace` failed.

**Cause.** A step was missing from the manual. An unpublished crate was depended on by version.

**Fix.** The step is there, and the version is gone.

**Tests.** The review's script follows the steps. Packaging was run once, and has no test.

**Cost.** None.
