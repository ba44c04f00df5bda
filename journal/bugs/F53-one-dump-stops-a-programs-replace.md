# F53. One old dump stops a program's plain rows with `--replace`

**Open.** Found by a tester of the fixes. The fix of F32 caused it.

**How it shows.** After one export of everything as JSON Lines, a program that replaces a newer range with its own rows is refused from its second run on.
Nothing is lost, and `--overwrite` saves the rows.

**Cause.** Such a file has none of the export's keys, and nor has a clerk's copy of a district that was empty in the export.

**What failed.** 86d7d1a counted an export only if all of its range was replaced. Another tester then showed that one district of a wider export deleted newer keys
in silence, which is worse, so that was undone. For an export of e7d3cb9, counting only the keys inside the replaced range may help. Nothing known tells an empty district from a feed.

**Test.** `checks/open_bugs/one-dump-stops-a-programs-replace.sh` is expected to fail.
