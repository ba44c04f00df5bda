# L2221. A check-in onto a disputed number loses a lot

**Found by** the judge of land, on a random story.

**How it showed.** A check-in gave a piece a number that was already in conflict. Once the office had chosen the other side, one lot was under no key.

**Cause.** Not traced.

**Fix.** None yet. The lot stays in the depots' history.

**Test.** `checks/open_bugs/a-check-in-onto-a-disputed-number-loses-a-lot.sh`, which is expected to fail.
