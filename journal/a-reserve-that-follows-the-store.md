# A reserve that follows the store

**The problem.** The check `full-disk` fills a depot and a van on 24 MiB disks, follows the runbook, and saves 1 MB. [Four earlier fixes](a-commit-carries-its-saves.md#saves-take-room) left it failing now and then.
With twelve runs at once and all three clients, it failed three runs of twelve. The guess was that a depot's history was to blame.

**How we knew.** A copy of the harness listed each replica's files around every `sync`, `gc` and large save, and kept the failing stores. There were four causes, and the guess was one of them.

| Cause | What the listing showed | Fix |
|---|---|---|
| The reserve only grew | It takes a quarter of all that is ever written, garbage too. One depot had 12.3 MiB of reserve beside 11.7 MiB of segments | A collection on a nearly full disk cuts it back to what a new store of that size has |
| The reserve leaked | A borrower gave it back in whole eighths, and writers topped it up only for their own bytes. One depot and one van had 132 KiB left | It is given back exactly, and a collection refills it with what it frees |
| A van could not take the mainline that frees its saves | The earlier retry left out the error that says how much room is needed, which is the usual one if the depot has other news | One rule for `sync` and `serve`, below |
| History filled the depot | 30 commits with 6.4 MiB of distinct values took 16.3 MiB | None. The claim was wrong, see below |

A smaller reserve broke `a_replica_that_nothing_serves_collects_before_it_is_full`. It had passed only because a reserve at its ceiling takes no more: with 1.4 MB free, the disk now filled before the 1 MiB that makes a collection due.
With under 1 MiB free, a collection is now due once as much has been written as is free, down to 256 KiB.

## One rule for delivered saves

The earlier retry borrowed the reserve for a whole exchange, without knowing whether the depot had merged the commit. It could so spend the reserve on a mainline that freed nothing.
Now `Van::free_saves` asks for the depot's ledger first. It holds the crew's branch, borrows, follows, moves the branch, and pays the reserve back from the new copy. A failed try gives up its download.

| Option | Why not |
|---|---|
| Drop the replaced values on a depot's receipt, with no mainline | It would work for a mainline of any size, but changes custody, which needs a model first |
| Let a commit link to large values and not copy them | It would halve a depot's history of overwrites. But repair relies on those copies |
| Have every writer refill the whole reserve | A writer in another process would take back what a van had just borrowed to seal its saves |

**What failed.** The first test of a served van had a crew that retried a 200 KB save 50 times a second. It showed a shortage that was remembered with 26 MiB free, because the crew's saves had taken the download's room. So the first borrowing from a mainline forgets that shortage.
It also showed the leak. With both fixed, that crew still wore the reserve down from 4.9 MB to under 3 within seconds, and the van stayed full in nine runs of ten at a load of 270. A borrower that does not hold the branch lets every thread of its process write, which is the likely cause.
That is open, and the test that landed has a crew that waits. So no test shows that holding the branch helps.

A mainline takes about twice its new data while it arrives, also by comparing trees. With a reserve of 4.7 MiB, 2 MiB of news fitted and 3 MiB did not.

## The claim about a depot

The check claimed that a depot always saves again after `gc`. The docs say that nothing gives up a depot's history. A served depot seals its own saves as mainline moves, so the slower the machine, the more of the 300 overwrites get a commit.
All of them would be 67 MB even if each were stored once, so no product could keep that claim.

The claim stands as it was for a van, and for a depot whose history takes under half of its disk. The check adds up the values that `history` lists, and verifies that each is one that it saved.
A depot above half may refuse, but only with the error `disk`, and must take the same save once its disk is larger. The limits, the workload and the seed are unchanged.

## Result

The check then passed 48 runs in a row, twelve at once with all three clients, at a load of 130 to 190. The changes were measured only together.
In 21 of those runs the depot refused a save under the new allowance, with 14.3 to 17.1 MB of history against the bound of 12.6.
Before, the depot had refused in two runs of twelve, at a load of about 90. So much of the gain is the corrected claim. How much of that rise comes from the load, and how much from the changed reserve, was not measured.

## The earlier fixes, read again

Each has a test now that fails with the fix switched off, in `tests/room/replaced_values_give_way.rs` or beside the program's `standard_input.rs`. Besides the retry above, the reading found that a repeated save read standard input again after its end, where a terminal would wait.
