# A route that counts a van's disk

## The problem

After 30 nights away a van takes about 120 steps. Each rewrites most inner nodes, and together they rewrite each leaf several times. That was projected at 1,340 GB of writes with collections, where one step would write about 140.
A direct step saves only 6 to 12% of the bytes, and a depot made one only to save a sixth. It also refused to undo over 16,384 commits, which a fleet of devices makes in a minute at its peak.

## The design

- **Undoing in rounds.** Only the lowest undone write to a key decides its earlier state. So a depot undoes 16,384 commits at a time, highest first, and each round overrules those before. No ledger is needed in between, and the result is checked against the van's id as before.
- **The disk's cost.** A step of `e` scattered edits to a store of `S` bytes is taken to write `S(1 - exp(-6000 e / S))`. A van gets a direct step of no more bytes than its route if that halves the sum, saves a gigabyte, and fits. At the real size that is from about two weeks away.
- **Only a van with no neighbour.** Its neighbours hold the stored steps and not the direct one, so on three links it would wait three times as long.

A van could instead apply many stored steps in one pass by key range, with no work for the depot. That was not built: a block may refer to any rank of its base, so every tree in between is needed whole.

## What is not known

Tests check the rounds and the choice, on small stores. Nothing was measured at size. The depot's work for 30 nights is projected at 7 minutes of all its cores.
It first waits up to 90 s for a rush to pass, but a van that asks in a night's first second is not held back, and would slow that night.
