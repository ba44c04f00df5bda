# F237. A deleted parent returns when its join is overruled

**Found by** the review of working copies.

**Open.** A test that is expected to fail shows it.
