# T96. Pending work hides a side that was kept

**Open.** Larch 0.2 does the same. The script is `checks/open_bugs/merged-work-hides-a-kept-side.sh`.

**How it shows.** A crew keeps `A` of the sides `A` and `B`, and that merges. Another crew has written `C` over both, unsent. A branch with that write on the new mainline reads `C`, with no mark.
The depot then makes the conflict of `A` and `C`. A pending revert of the first `A` hides the kept one too, but that key is marked provisional.

**Cause.** A branch applies its pending commits by values, so it takes the kept `A` for the one that `C` replaced.

**Harm.** In 12 histories, a plain write over such a view never replaced the hidden side.

Once it is fixed, delete the rivals from `may_mistake_a_kept_side` in `checks/rules/lineage.py`.
