# One inventory of the disk

## The problem

`wait`, a last `sync`, bundles, `backup` and `verify` each had a list of what matters on a disk, and each list lacked something: carried commits, a write-off's tag, fetched files, lost packs, a late save.
Independent tests found 20 such bugs, and most of them ended with a wipe of the last copy.

## The rule

`custody/inventory.rs` says what a disk holds that no other may have, and what it should hold and lacks. Each command takes it at the moment that it answers. `custody/stakes.rs` stops the build if a table that is not `Derived` is missing from its lists.
The lists only demand a decision. The compiler cannot check that the decision is right.

## Choices

These were weighed by reading. Only the chosen ways were built.

| Question | Chosen | The other way |
|---|---|---|
| Should a depot read everything before it signs? | No. It answers for damage that any search has found, and first mends from the asker | Reading takes hours on a full depot, and rot that nobody has found is no different from rot just after the receipt |
| What if damage remains? | The receipt says so, and the wait exits with 11 | Withholding the receipt would also stop every van that only wants to switch off |
| How does a wait cover carried commits? | The receipt lists those that the depot lacks, and the wait asks again | Holding the question for them would make `--except-local` wait for other crews |
| Which of the depots' old commits does a new van copy? | Those that the depot's last backup lacks | All of them would be the fleet's whole history. Those of the last few days would be the first load, in every new fleet |
| How long does a van keep files that only one depot has? | While as much of its disk is free | Without a bound they would fill a tablet that other programs share |
| What does `POST /v1/wait` answer? | Nothing until it ends | A stream has sent its 200 before the outcome is known |

## Wrong guesses

- A device's wait first asked its depot for a receipt, which depots refused to give to devices. The script still passed, since a wait that times out loses nothing. Only its log showed the link dropping every three seconds.
- The height of a backup was first that of its mainline. `backup` commits without merging, so a van that was cloned after "load, then back up" would have copied the whole load.

## Costs

- Each link and each wait asks about fetched files too, at about 50 bytes each.
- A device's wait takes one more round trip.
- A van that is cloned after a large load, and before the next backup, takes a copy of that load's commit.
