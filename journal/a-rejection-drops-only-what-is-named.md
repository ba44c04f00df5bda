# A rejection drops only values that were named

## The problem

With no `--saves`, `reject` acted on [a proposal](rejecting-a-span-of-saves.md#the-proposal) that judged saves by their looks. It dropped a good edit of the key after a sweep, a second large save, new keys that matched a wipe in number, and every later commit that was held only because the day's totals stood.

The review model had missed this, since it kept good work away from the slip. `lookalikes.rs` now makes good work that resembles it, and has an operator reject without looking. Its one check is that no value which the crew meant is gone.

| Build | Days that lost a good value, of 300 from seed 5,000,000 |
|---|--:|
| 50f324b1 | 81 |
| With the rule | 0 |

## The rule

A written value goes only if the operator has named it: by its saves, in a run of commits, or by a commit that leaves no choice. The last means that one save goes, and it explains the hold alone, or that the member is held.

Why is one save safe? The proposal already grows until what it leaves is within the limits. So if a slip passes a limit, and a good save does too, both are proposed, and that is refused.

Deletions need no name, since withdrawing one keeps the record. Nor do a move's unchanged copies, since their values return under the old keys. Formats and merging are as they were.

## Options

Only the last was built.

| Option | What goes wrong |
|---|---|
| Withdraw only deletions unasked, with no exception | A plain `reject` of one wrong import, or of a held member's commit, would fail, though Larch has nothing to guess there. Both are what scripts for 49bbd794 do |
| A flag that confirms the proposal | More commits can arrive between the look and the confirmation, and a script would always pass it |
| Confirm with the number of values that go | It closes that race, but adds an argument to four interfaces, and says less than `--saves` does |
| Drop the values if the whole commit goes | A sweep and an edit of the very next key are often the whole commit |
| Refuse when later commits would lose deletions too | A wipe in many small commits is the commonest slip, and nothing is lost |
| Refuse where new keys match a wipe in number | `--saves` takes whole saves, so nobody could reject a check-in's deletions and keep its new keys |
| Ask for `--saves`, leave later commits held, and keep changed copies | Chosen. The fate for new keys that match in number is gone, with the search for a last copy beside the run |

Leaving later commits held would make a slip of 500 commits take 500 decisions. So `reject` now takes `FIRST..LAST`, as `accept` does. That withdraws them whole, and so involves no proposal.

## What it costs

- An overwrite in several saves takes a second command, even with `--prefix`. So does a renumbering by many calls of `supersede`. The refusal gives that command's span.
- A commit can stay held with a later one that a rejection tied to it, and rejecting it again [does nothing](what-the-searches-of-0.4-found.md#review).
- A renumbering that changed its values leaves each record twice, as it did in 49bbd794. `may_have_copies` names the commit.
- If every new key beside a wipe has the value of a deleted one, they count as a move. With a constant value, such as a flag, that can be chance.
