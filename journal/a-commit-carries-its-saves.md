# A commit carries its saves

**The problem.** A commit had each key's last state. A van edited a parcel, wiped the district, delivered and was scrapped. Rejecting the wipe then lost the edit ([R201](bugs/R201-rejecting-a-wipe-erased-earlier-saves.md)).
Two earlier fixes sealed hidden extra commits, and broke `revert` and `cherry-pick`. The third kept four replaced values for each key on the van, and only beside commits that looked like slips.

## Options

Only the last was built. The others were ruled out by reading the code.

| Option | Why not |
|---|---|
| A mark for each replaced value | Marks already travel on every route. But merging, the index of writers and review take a marked key for a special write, and their fast paths ask for no marks |
| The saves as a rule's data | A commit's rules are limited to 32 KiB |
| A new commit format | A rule with a digest does the same, and leaves the bytes of formats 1 and 2 alone |
| Building the list from the undo log at sealing | A save would cost nothing more. But that log ends at 1,000 moves and gives way on a full disk, and sealing would need room just when there is none |
| An id that covers the roots of the trees | Sealing would read nothing. But no single value could be erased, and the layout of the trees would be frozen |
| Two trees that each save extends, and a digest of their rows | Chosen. The save that does not fit is the one that fails, and sealing copies nothing |

## Details that mattered

- Listing every key would make a wipe need room in proportion to what it deletes. So one save is unlisted, and a save that is larger than all before it takes that place.
- The trees must be equal on every replica, since repair fetches nodes by hash. A log in the order of arrival would not have been, so drafts are named by key and save.
- A lone commit's parcel is reused as mainline's step. The blocks of saves have a number of their own, and are filtered out there.
- The first version logged a depot's own saves too. A depot never delivers, so overwriting one key would have filled its disk for good, which `undo_gives_way_to_a_full_disk` forbids.

## Limits that narrow

`rekey` sealed open saves with the old key. If some had cancelled out in a range that the new key loses, the device went on asking for that range, and could never sync.
Leaving replaced values out of the limits would let a rejection write beyond them. So that seal drops such keys, and a commit that is already signed must be delivered under the old limits first.

## Joining logs

Three things make one commit of saves that were logged elsewhere: a repair, a pick of a local commit, and the upgrade. Replaying each save needs every version in between, and a commit's log is ordered by key.
So `Saves::joined` renumbers the rows, and adds a draft wherever a later log wrote the same key. The largest change is only probed, so a wipe is not copied and a damaged node costs only the keys under it.

## What the vans had kept

The earlier fix kept replaced values beside each large commit, and saved them again after a rejection, in 740 lines that guessed at what mainline showed.
Keeping that for commits sealed before the upgrade would have kept all of it, for at most a week's commits. The upgrade turns those records into tags, and the van's notice of a rejection points to them. The crew must now save them again itself.
Only the layouts of the records stay, in `replica/migration/replaced_saves.rs`.

## Cost

A commit of one save grows by 4 bytes. A day of 2,000 scattered edits among 20,000 keys uploads in 33,371 bytes as one save.
As 2,000 saves in random order, with a corrected typo before one in ten, it takes 38,657, which is 16% more (`a_day_of_single_saves_adds_under_a_quarter_to_its_upload`).
The time of a save, which now also extends two small trees, has not been measured.

## Saves take room

The check `full-disk` failed in three of nine runs: after the manual's steps, a van with a 24 MB disk still could not save 1 MB from standard input. There were several causes.
The estimate of what dropping a copy would free counted only the commit's change. Here the replaced values were most of it, so 13 MB of copies looked negligible and never gave way.
And a save from standard input could not be repeated, so it failed and only made room for the next try. The estimate now samples the saves too, and the program keeps the first 8 MiB of its input.
That alone still failed four runs of ten. Listing the van's records showed why: it had dropped its copy, but the pin of the transfer that had delivered it kept 16 MB of saves for six hours.
Those pins now end when copies give way. Four of twelve runs still failed, all in one way: the van had delivered its saves, but lacked the room to take the mainline that would release them.
A one-off sync now tries that again with the room that is kept for collection. A served van does not.
One run of twelve then failed, first on the depot. A depot keeps every replaced value as history, so the manual's steps may free less than the 1 MB that the check saves. That was [one of four causes](a-reserve-that-follows-the-store.md).
