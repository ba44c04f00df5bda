# S20. A raw copy sends a merge that its original had undone (open)

**Found by** a tester, by reading, along with S18.

**How it shows.** A van merges a local branch, and its directory is copied with `cp` or its disk is snapshotted. The crew undoes the merge
before sending it. The copy is later put into use, and sends the merged commits as ordinary writes.

**Cause.** Undoing a merge leaves no trace. `backup` makes merges final, but the original cannot know of a raw copy.

**A fix to try.** When a replica finds that it is a copy, it could list the `shared` commits of its undoable merges as stale, so that
`stale_commits.rs` turns them into joins. That must happen before any bundle is written, and the crew model must learn to expect those commits.
It would make conflicts of a merge that was never undone. There was no time to try it.

**Test.** `checks/open_bugs/raw-copy-sends-an-undone-merge.sh`, which is expected to fail.
