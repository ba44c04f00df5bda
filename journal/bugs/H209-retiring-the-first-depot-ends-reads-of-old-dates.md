# H209. Retiring the first depot ends reads of old dates

**Found by** the review of the manual.

**Open.** A test that is expected to fail shows it.
