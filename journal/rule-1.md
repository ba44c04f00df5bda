# The first numbered rule of merging

Four fixes change what merging by field gives: S9, S10, S12 and S13. A fifth needs a new mark, for a record that is saved over a guess.

**One rule, named by every commit that merges by field.** An author cannot know that its mainline will be written off, or that its
record will grow too large, so the rule cannot be kept for the commits that need it. Commits of a fleet that merges whole values do not name
it, and go on merging on older depots.

**Why depots cannot differ.** A depot that does not know the rule holds such a commit back, so it never has the same set of commits as one that
merged it. Only a clone could come by one ready merged, and that is refused ([S22](bugs/S22-old-depot-cloned-from-new-diverges.md)).
Where no commit names the rule, none of the new code runs. The stored fleet of format 2 pins those results.

**The rule belongs to a write, not to a key.** At first one such write changed how all of the key's writes were cut, which reopened
old merges ([S21](bugs/S21-rule-1-reopens-old-merges.md)).

**Not taken.** Having the write-off name the rule would also mend commits that exist, but would change what they give.
