# K45. A replaced recovery key stays trusted until each replica is told

**Found by** a reading of the project's own docs.

**Not fixed, since no message can fix it.** A van would have to change keys on some word from the fleet. There are two kinds:

| The van heeds | A thief then needs only |
|---|---|
| The old recovery key | The copy that made the operator replace it. And a key that is lost cannot sign |
| The depots that are in good standing | One depot, at which he revokes the others. The recovery key exists to overrule just that |

Requiring both would be safe against either thief, but would help only when the key was copied and is also still at hand. That is a new feature.
The runbook gives the steps, and says why no sync carries the change.
