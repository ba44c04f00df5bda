# D493: A late salvage revived replaced values

- **Found by:** damaging the log of a van that was cloned with `--first`.
- **Showed:** `salvage` and `sync` exited with 13 (D490). When the service finished the salvage, it joined an old value to a key that the crew had saved since.
- **Cause:** edits outside the slice failed the salvage, as in [D212](D212-a-salvaged-device-could-not-sync.md). Keys of commits that were made after the damage then counted as put back.
- **Fix:** commits of the replica's new life do not count.
- **Test:** `a_head_that_comes_back_late_revives_nothing_that_the_crew_has_replaced_since`.
- **Cost:** None.
