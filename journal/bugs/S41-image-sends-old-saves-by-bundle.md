# S41. A disk image that writes a bundle first sends old work unmarked (open)

**Found by** the author of S14's fix, as a limit of it. An experiment confirmed it.

**How it shows.** A van saves a key, its disk is imaged, and the crew deletes the key and syncs. The image is put back and writes a bundle. The depot then has the key, with no
conflict. It becomes one with the van's next bundle after a reply, and never if the van is lost first. Over a link, the same `sync` corrects it. An unsent merge that the
original undid is worse off: once a bundle has carried it, nothing corrects it. No other crew's concurrent write is replaced in either case.

**Cause.** The image has the same bytes that its original had, so it must write the bundle that the original would have. No change to the van can mend that.

**A fix to try.** The depot has both commits, with one author, life, height and time of first save. It could make the joins itself. It cannot tell which is the image's,
so it would have to doubt both, and depots that are apart would each do so. For a merge, the original's empty commit would have to name what was undone. Not tried.

**Test.** `checks/open_bugs/image-sends-old-saves-by-bundle.sh`, which is expected to fail.
