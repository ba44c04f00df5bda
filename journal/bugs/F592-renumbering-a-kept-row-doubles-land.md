# F592: Renumbering a kept row doubles land

**Found by.** The review of the latest fixes.

**How it shows.** Other work splits or deletes a lot, whose row stays because an editor has the working copy open. The crew renumbers that row. The lot then stands on top of its pieces, or is back, with no conflict and no word from `verify`.

**Open.** The likely cause is that a renumbering is saved as a deletion, which agrees with the other work, and an unrelated addition. A fix could refuse or doubt, in `plan.rs`, a new key whose old key other work has deleted.

**Test.** [renumbering-a-kept-row-doubles-land.sh](../../checks/open_bugs/renumbering-a-kept-row-doubles-land.sh), which is expected to fail.
