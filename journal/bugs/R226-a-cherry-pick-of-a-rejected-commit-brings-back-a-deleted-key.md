# R226. A cherry-pick of a rejected commit brings back a deleted key

**Found by** the review of merging.

**Open.** A test that is expected to fail shows it.
