# Following the upgrade guide with the old programs

## The problem

The guide for 0.4 must work from every earlier release. It said to carry the old side's work forward with `bundle create --commits`, and to revoke the last old depot after its last bundle.
`checks.mixed_fleet` passed, but it compared only the end state. By then the vans had been upgraded too, and had delivered their own commits again, so a bundle that carried nothing would also have passed.

## What we found

We built 0.1, 0.2, 0.3 and commit 49bbd794, and followed the guide on two serving depots, three vans and, where the release has them, a device and held work.
Then we made the check require that each old depot's bundle brings all of that depot's mainline.

| From | What went wrong |
|---|---|
| 0.1 | A depot's `--commits` bundle has only unmerged commits, so it carried none of the old side's merged work |
| 49bbd794, in one of 20 fleets | The bundle has what the depot merged since it last agreed with each depot *that it has met*. A depot that knew the upgraded one only through a third left most of its mainline out, and `apply` still exited with 0 |
| 0.1 | Reading the backup with the new program upgraded it, which ended the way back |

In the first two cases, an operator who retired the last old depot by the guide could have lost work that no van still had.

## Options

| Option | Result |
|---|---|
| Keep `--commits`, with a special step for 0.1 and a warning to link every pair of depots | Two special cases, and a forgotten link still fails in silence |
| Sync an upgraded copy of the old depot every night | It copies the whole store each time |
| Make a request with the old program before the first upgrade, and answer it every night | Chosen. It is one recipe for every release, since the request says exactly what the new side had |

The request must be made by the old program, which cannot read the new one's. The answer counts as the end of a round between depots, so `apply` needs `--except-local`, or it tells the upgraded depot to keep its disk. It still says so, with exit code 11, for an attachment that the old depot lacks, and the guide explains that.
With that recipe, 20 mixed fleets from each of the four programs passed on one build, and 79 of 80 on the next.

The one failure, seed 14 from 49bbd794, came again in 2 of 130 repeats. A serving depot had the last three commits in its inbox, and the check stopped it before it had merged them.
The check ended after four rounds of `sync`, which took 1.2 s, while a following depot may wait some seconds for its leader. In 250 more repeats that waited for the depots to agree, one needed 4.7 s, and none lost anything. So the check now waits for that, and makes the same claims.

## Programs of the last release

We compared the public surface with commit 49bbd794: rustdoc's items, the program's options, the OpenAPI document and the metrics' names. One field had gone, `crew_is_told`, because it is now always true. Removing it gained users nothing, so it is back.

All 34 Rust examples of that commit's manual and doc comments still compile, and those that run pass. The split into crates made `Replica` and `Attachments` reach most methods through `Deref`, so a method can no longer be named by its path. `Unconfirmed::read` and the targets of `tracing` events changed too.
Those three breaks gain users nothing. We kept them because the alternative was to forward every method by hand, and the changelog lists them.
