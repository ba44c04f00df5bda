# R2030. An undo of a rejected renumbering was held

**Found by** an independent test, with a script on real processes.

**How it showed.** A crew undid a held renumbering, and the office rejected it before the van's next sync. The undo was then held as a mass deletion, and the crew's later work waited.

**Cause.** The renumbering had merged along with its rejection. Review counts any withdrawal of merged work by what it seems to do, and this one seemed to delete the new numbers.

**Fix.** Taking back a write that a rejection has withdrawn counts as nothing. The model of review had the same mistake, and now goes by that rule too.

**Test.** `checks/tests/named_saves/an-undo-of-a-rejected-renumbering-is-not-held.sh`.
