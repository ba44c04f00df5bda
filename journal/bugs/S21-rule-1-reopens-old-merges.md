# S21. One new commit reopened a key's old merges

**Found by** an audit, in the fix for S12. No release had it.

**How it showed.** A conflict over a geometry was resolved under `e7d3cb9`. After the upgrade a late van edited `owner`, and a side that
had been resolved away came back. Reverting a new edit likewise turned an old clean merge into a conflict.

**Cause.** One write under rule 1 stopped geometries from being cut for every write to the key. An old resolver had been shown a mixed
geometry, which as a whole was nobody's write, so it replaced nothing.

**Fix.** Values are cut as they always were. A write under rule 1 that changes a member of a geometry speaks for all its members, and
while such a write is disputed each side keeps its own geometry. The sides of an oversize record likewise follow rule 1 only if one of
the latest writes names it.

**Not taken.** Requiring every write to name the rule would bring S12 back whenever a record's old history is replayed.

**Test.** `src/tests/rule_1_meets_older_releases.rs`.

**Cost.** Two edits to a geometry that were both made before rule 1 still mix, as they did.
