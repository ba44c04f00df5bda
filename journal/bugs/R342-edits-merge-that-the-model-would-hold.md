# R342. A few edits merged that the review model would hold

**Found by** `larch-model --review`, in 8 of about 7,000 histories from seed 100000. Three causes were Larch's:

| Seed | How it showed | Cause and fix |
|---|---|---|
| 101004 | A second depot merged work that the first held | It took a later commit for the accepted one, and began the day's totals there. It now goes by the acceptances that it has heard of. It guesses only if the work since the last possible one passes a limit |
| 104707 | One deletion too many merged | A key counted as the crew's new one, though its revert had shown another's value there. Such a key now counts |
| 103692 | A good edit between two rejected slips was held | The later slip counted against it, and made it "the rest of a rejected slip". Only work at or beneath a commit now does |

The others were the model's, as were three from later searches:

| Seed | Why the model was wrong |
|---|---|
| 101225, 106742 | A withdrawal merged in one step with its only target, and so changed nothing. The model went by another depot's steps |
| 101804 | It netted a crew's work together with an accepted wipe beneath it. The same commits passed if they merged a step apart |
| 103140, 200177 | Two depots merged a commit in one sync, one rightly and the other on its word. The model required cause at both |
| 105609 | It counted a wipe that had merged and been rejected since towards the limit of edits. It did not if the rejection came in the wipe's step. Such a wipe still counts towards the limit of deletions |
| 203831 | It saw no cause for refusing a merge of work that rests on a mainline which the van lacks |
| 200833 | It ignored a second depot's `accept` of a commit, which there covered more |

After these fixes, 5 of 20,000 histories from seed 2000000 failed. Three look like [R344](R344-a-depot-that-catches-up-counts-less.md).
The other two were the model's. In each, five keys were overwritten against a limit of four, but one had only a value that the crew's waiting work had added, so mainline lost four.
In 2018751 the adding write had been reverted, and in 2019925 it was made the day before, after a deletion that counted on that day. The model now follows a replaced value back through the crew's writes of the same step.

**Test.** `known_histories_end_right`, in `testing/model/tests/slips_are_reviewed_at_depots_apart.rs`.
