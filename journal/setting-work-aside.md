# Setting work aside

A van must get its day home past a bad sector, with nobody there to ask. But it cannot tell a lasting bad sector from a loose
cable, and in `bundle create` it has no peer that might mend a node. So whatever it decides has to be reversible.

A rescue therefore keeps two versions in a record: the one that it left the branch with, and the one that the branch had. Their
difference is exactly what is missing. Each `sync`, `bundle create`, repair and scrub reads as much of that difference as it can, and
saves it as a cherry-pick would. Once the branch has moved, it comes back as joins. Salvage uses the same record for the branches that
it finds after a lost commit.

Such a record reaches damaged nodes, which would stop every collection and backup. So the store knows one prefix, `aside/`. It marks
what it can reach of those trees, and keeps whole any segment in which it met a node that it could not read, since that node's
children were probably written beside it. A child in another segment can still be collected.

The record keeps whole versions, which cost more with each night. It goes after 45 days, or when the disk is nearly full.
Keeping only the subtrees would be cheaper for a leaf, and no cheaper for a root.
