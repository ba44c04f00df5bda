# An upgrade uses ordinary syncs

## The problem

Releases with different protocols do not link, so the old side's work reached the new side by a *forward bundle*: an old depot answered one fixed request each night, and was wiped after its last answer.
Rounds of bundles rely on the reply being answered in turn, and the old depot could read no answer. Independent tests found eight ways in which that [lost work or stalled](bugs/U2138-forward-bundles-left-work-behind.md).

## Options

| Option | Why not |
|---|---|
| Have `apply` check what the bundle left out | It can see files that commits name. It cannot see the old disk's branches, tags or devices' ledgers, and could not ask for anything. It is kept as a guard for bundles that people still make |
| Keep the old protocol in the new program | Every message would have two forms for ever, and old depots cannot merge by new rules |
| **Sync an upgraded backup of the old depot** | Chosen. It is the route that every depot uses, and the disk that will be wiped is itself opened by this release |

Only the last was built whole. `checks.mixed_fleet` follows the guide with it.

## A wrong guess

At first the copy ran a plain `sync`. Every check passed, since none lost a disk afterwards. But the copy also *took* the new side's attachments and mainline, under the old depot's key, and was then deleted.
The new depot counted two copies of that work where there was one, so vans could have dropped theirs. That was found by reading.

The copy cannot tell by itself that it will be deleted, since a real restore of an old backup looks the same. So `sync --from-copy` says so. The copy then takes no files, and tells its peer not to count it as a copy of mainline.

## The cost

Each night makes a whole backup of one old depot, attachments included, where the forward bundle had only the work since the upgrade began. That was not measured at full size. The link carries only what is new, where each forward bundle had all of it again.
