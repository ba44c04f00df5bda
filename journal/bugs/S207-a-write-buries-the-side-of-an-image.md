# S207. A write buries the side of an image

**Found by** the review of known issues.

**Open.** A test that is expected to fail shows it.
