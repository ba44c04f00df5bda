# F224: Keeping an edit lost or doubled land, with no conflict (F230, F231, F232)

**Found by.** The reviews of working copies and of the manual's recipes.

**How it showed.** An office kept another crew's edit of a parcel that had been joined under its own key, and the other parent's land was gone. An edited child of a losing split, or its pieces, stayed on top of the winners.

**Cause.** A ruling knew land only by keys, and let any edit stay as a settled value.

**Fix.** An edit that may stand for other land than is due stays as one side of a conflict. Keeping a side that knew nothing of a split puts the split's lineage in conflict. A split of an edited child falls with its maker, and its pieces become conflicts. Merging is unchanged.

**Test.** The first two tests and the random one in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.

**Cost.** An office may have one or two more conflicts to settle. For values with no geometry, Larch cannot tell that an edit left the land alone, so some of those are needless. Saves that resolve are no longer grouped with others.
