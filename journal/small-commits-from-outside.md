# Checking small commits from outside

**The problem.** Commits began to travel in runs, merge in ticks and reach devices by push. The turmoils have at most three devices and seldom a backlog, and their oracle has many allowances for undo and restores.

**The check.** In `small-commits` each save writes its id to its writer's head key, and names that writer's previous save. The heads in a read tell which saves it has, and those give every other key and every side of a conflict.
So each read has one right answer, worked out from what the crews did. A run has 13 servers and 1,300 to 2,900 commits. It ends with nobody syncing or waiting, so a device that is never told of a change fails it.

## Where the check was wrong

| It required | Why that was wrong | Now |
|---|---|---|
| A read that has a save has all that its writer had seen | A served crew's saves are committed on the mainline that they began on | The read has all that the save replaced |
| A save replaces only the sides that it was shown | After every depot is restored, a device's save can merge before another device's that it replaced. It still replaces what lay under that | Replacing passes through an absent save |
| A device that reaches only a van catches up after a bundle from a depot | The van may never have had that mainline. Larch states this as a limit | That device carries no bundles |

## What was found

All were older than the changes under test.

| Find | How | End |
|---|---|---|
| `wait --current` ended before a served van had its copy of the office's last commit | 20 stories of lost and restored depots. In 16 the work came back, and in three it waited for `accept`, as documented | Fixed |
| A purged file that came back with a moved folder outlasted `gc` and `verify` | By hand | Fixed |
| After a wipe was rejected its commit stayed held, and the next proposal withdrew good saves | 5 of 240 random slips among good saves | Fixed |
| A van's read gave up if the damaged piece of an attachment was answered first | One run of `attachments`, and then every run with a file of one piece | Fixed |
| A van could not serve a device whose mainline it had skipped | `small-commits-on-bad-disks`, and then 2 of 5 tries with a van that syncs nightly | See [devices](../docs/reference/devices.md#sync-with-a-van) |
| A van that keeps no versions downloaded a depot's bulk edit twice, if it collected before it had taken its copy | `steps` measured 1.575 against its limit of 1.4. The copy took 483,724 bytes after a collection, and 1,429 with none | Fixed. The limit is unchanged |
| The turmoils did not know rule 16 | One run of `turmoil-of-machines` | [A narrow allowance](checks-changed-with-the-fixes.md#a-revert-that-leaves-a-lots-other-side) |

## What held

Each ran once or a few times, on a busy machine.

- Serving fleets of earlier builds were upgraded in the midst of the same load and faults.
- A depot of 7,000 commits went through killed collections, updated backups, and flipped, cut or deleted groups of segments. It answered rightly or reported damage, and was mended from a second depot.
- A long-running writer lost power 24 times, 16 of them with rot in one copy of its last save. No save was lost.
- Four devices of 300 ranges each followed edits at the very ends of their ranges, through kills.
- A device delivered to a depot that had never had its mainline, and was destroyed. Its saves merged once the depots met by link or bundle, or the other depot was revoked.

## A test that no longer guards anything

`a_put_back_takes_the_crews_join_on_another_branch_with_it` was written for an allowance in the model's oracle. It passes with that allowance taken out, and both of its variants are idle steps.
Whether it still guarded the allowance before it was last changed was not tried.
