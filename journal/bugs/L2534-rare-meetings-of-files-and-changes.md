# L2534: Rare meetings of files and changes

**Found by** 2,700 random stories of survey crews, of which these seven ended wrong.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 100336 | A file deleted a lot that had been renumbered. Reverting the renumbering dropped the deletion | Such a deletion only adds the lot as a side | Against a revert, its side is the absence |
| 100491 | A ruling brought back a reverted sale | It restored what a reverted change had found | It first takes out what has been withdrawn since |
| 100685 | A deletion was lost beside a late renumbering of that lot | Both were in one commit, so the deletion passed for part of the change | Earlier saves of the lot are committed first |
| 101116 | A file's late sale passed for the lot that had taken its number | A ruling had cleared the note of its use | A depot reads the note in the commit that wrote it |
| 101257 | A change stood without one of its children | The absence that a revert had left passed for that change's work | With no write that stands, a value is of the key's first use |
| 102039 | A file's deletion was lost in a conflict between a sale and a split | The refusal of such a deletion applied only if reads gave another value than the file's | It applies whichever side they give |
| 102726 | A file's sale of a piece merged into the whole lot | It was laid over the side that reads give | In a conflict over a key with lineage, the file's side is its whole record |

**Test.** `test_stories_that_once_ended_wrong`, in `checks/tests/test_land_stories.py`.
