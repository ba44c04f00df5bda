# N723. The simulator misjudges what follows a depot's revocation

**Found by** 10,000 seeds from 640000000, on a build of about 79987f55. Later builds play these seeds differently, so none is kept as a test.

| Seeds | Report | Cause |
|---|---|---|
| 640000873, 640007533, 640009075 | A needless conflict by field | Each revokes a depot. A van then writes whole records until another depot's word reaches it, and the check assumes that every commit merges by field. That fits the sides, but the commits' settings were not read |
| 640009585 | A round of bundles left a van behind | A revoked depot had signed that mainline. The check excuses only a replaced key |
| 640001727 and four more | A sync failed with no cause | Its link had closed, and the check did not look inside a shared error. That is mended |
| 640001410 and two more | The same | A revoked member's sync said only "no answer", which is N721 |
| 640000274 | A van showed a side that it had resolved | `kept_sides::spare` also spared another crew's pending write of that value. A test of that case passes since 5e229ff4 |

**Open.** The first two rows. The check should take from each commit whether it merges by field. That has not been tried.
A later search also reported seed 641002397, in which a copy of a paused van fails to sync. The check seems not to know that the copy is paused too.
