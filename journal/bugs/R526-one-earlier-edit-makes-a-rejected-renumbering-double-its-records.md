# R526. One earlier edit makes a rejected renumbering double its records

**Found by** the review of the fixes to review.

**Open.** A test that is expected to fail shows it.
