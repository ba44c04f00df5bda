# S209. An image on 0.2 brings back a save

**Found by** the review of known issues.

**Open.** A test that is expected to fail shows it.
