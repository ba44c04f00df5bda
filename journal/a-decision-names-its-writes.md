# A decision names its writes

## The problem

`reject` picked a slip's saves by their looks: sweeps, pauses, batch sizes and equal values. It had been patched three times ([spans](rejecting-a-span-of-saves.md), [named values](a-rejection-drops-only-what-is-named.md)), and each patch bred more cases. `revert` and `cherry-pick` had rules of their own.

A judge that knows only what crews saved and operators typed failed 15% of 2,000 random stories on 0.4.0. It is now `checks/taking_back`.

## The rule

A decision names a set of writes: commit, save and key. Each key ends with its last write that no decision names. `Selection` turns the arguments of `reject` and `revert` into that set, and refuses part of a split. Review judges what is left.

## Options

| Question | Not taken | Taken |
|---|---|---|
| How do two decisions combine? | Store each one's span and range, and derive a lower cut. Depots that decided apart would have to make one more commit when they meet, and show a rejected value until then | A mark lists the saves that it names (rule 17), and merging reads the commit's saves. Depots agree by the commits alone. The rule for old cuts is the same code |
| One rejection for each commit, or one for a run? | One for each would tie no commits together. But review compares every rejection with every waiting commit, so a wipe in 2,000 commits would cost 4 million comparisons | One for the run. Its commits wait for the one that is still held, and `accept` covers only what it names |
| What does a plain `reject` take? | Every deletion. That brings back each record that the crew meant to delete that day | The deletions of saves that pass a limit alone. Only if there are none, all deletions |
| And the deletions beside those? | Let a few through. That was R2022 and R2023 | They stay held |
| A crew's undo of a rejected save (R2025) | Have `undo` write the new mark. Vans, devices and every model would have had to learn it, and commits of 0.4 would keep the bug | The rejection's rule makes that write count for nothing |
| Whose save may `undo` take? | A surer name for a program. People still share accounts | Only the same session's |

None of the options that were not taken was built, so they have no numbers.

## Wrong guesses

- A plain `reject` first took the deletions of any held commit. On a wrong import it "succeeded" by bringing back a record that the crew had meant to delete. It now refuses unless the hold is about deletions.
- A later save of the same commit first stood unreviewed, since the operator is told of it. By field it carries the rejected field on (R2360), and it can take a wiped lot's number (R2361). Saves now count as commits do.
- A crew's revert of work that was already rejected first counted for nothing. The review model objected: a held member's commit then merged with no decision.
- New keys first stayed held from half of the returning records on. One note beside two deletions was then held, so it takes over half, and at least two.
- A commit whose saves all cancel out is only a record, and is never held. So if a crew enters a wiped lot again, wipes it again and does nothing else, the rejection returns the older value. `revert --saves` on that commit brings the survey back.

## Results

| Build | Stories that fail | Explicit decisions refused |
|---|--:|--:|
| 0.4.0 | 15% of 2,000 | 2.5% |
| This rule alone | 21 of 1,500, all over a withdrawn split | 3.5% |
| With rule 18 for splits | 0 of 1,000 | 6.4% |

Of 800 fresh stories, one failed: [R2202](bugs/R2202-a-disputed-split-offers-a-reverted-value.md).

A plain `reject` is refused in 46% of tries, up from 23%, since it no longer takes values. Stories with `undo`, merging by field, a device or a restore found a pick that overwrote a kept save, which is fixed, and [R2201](bugs/R2201-by-field-a-rejected-creation-returns-as-a-side.md).

A later run of 4,000 fresh stories failed 10. Three were [R2512](bugs/R2512-a-refill-over-a-reverted-wipe-passed-review.md). In the other seven a crew deleted a piece while the office reverted its split, and the piece became a side against that deletion.
That conflict is [documented](../docs/reference/splits-and-joins.md), since the land would otherwise return with no word. The judge took the side for a reverted value in mainline, and now allows just that side.

`review/` went from 4,018 lines to 3,610. The selection that `reject` and `revert` share adds about 440 elsewhere, so the whole is no shorter.

## Costs

- Values need `--saves`, and a day with both a wipe and a meant deletion needs `accept` after `reject`.
- `undo` needs a guard after a restart, and with `curl`.
- A mark that names single saves takes a few bytes more. Settling such a key reads that key's saves.
- A pick on a depot looks up each key's writers.
