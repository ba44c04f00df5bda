# The page to run the night from

## The problem

In a trial of 0.2, a night's 5,000 conflicts could only be dumped, and the page stayed green while a crew deleted a district. [R4](bugs/R4-the-page-of-0.2-hid-what-an-operator-needed.md) lists its faults.
The page must now take decisions too, and answer in 100 ms with 20,000 members and a million conflicts.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| A side's time | The time of its last commit, looked up in the ledger | A time in the conflict's entry. That changes every root, and so needs a new rule of merging |
| Sides whose commits overlap in time | The later last save is the newest | Leaving them open. Two crews of one day always overlap, so nothing would ever be resolved |
| `resolve --author`, which was already a choice | It always filters, and chooses only if nothing else does | A second option for the filter. The list and the resolution would then be spelt differently |
| Counting a million conflicts for each request | An index in memory, kept by the hash of each subtree | A tally that follows diffs, which must pin the last version against collection. A stored index, which every step of the night would pay for |
| Guarding a form | A keyed hash in the form, with a fresh salt, and the browser's `Sec-Fetch-Site` | Comparing `Origin` with `Host`. A proxy changes the one, and the page's referrer policy blanks the other |
| Guarding against changed sides | A hash of just the conflicts that were shown, checked under the branch's lock | The branch's stamp, which moves with every step of a night |
| Resolving in bulk on the page | The conflicts of one page | All that pass the filter. Nobody has seen those sides |
| Saying what came of a decision | A redirect that names a notice which the server keeps | Its words in the address, where another site could put its own |
| A member's version | A word among its abilities. A peer that sends none is 0.2 | A field in each commit, which would reach every depot but cost every commit some bytes |

The guard on held work is checked just before the decision, and not under its lock. A commit that arrives in between is covered, as it would be on the command line.

## What was wrong at first

- With the base as the reference for marks, two Arabic names that differed by a letter were each wholly unlike the base, and the letter went unnamed. Short values are now compared in every pair.
- A long outline filled three screens on a conflict's own page. Its differences now come first, and the whole unfolds.
- A move of a few metres did not show in the drawing of a long parcel. There is now a close-up, and each move is given in words.
- Each request decoded every stored sighting and sorted the roster. With 3,444 members the overview took 42 ms, on crowded cores. Both are now kept until they change, and it takes 43 ms with 17,181. The two changes were not timed apart.

## The first list of a million conflicts

It took 2.2 s, all to count them by author, field and date. The page of 25 and the total need only the tree's ranks.
Counting in the background was not built, since a depot would pay for it after every large step, whether or not anybody looked.
Now the counts wait behind a link if over 10,000 conflicts are unread. [The first list](figures-of-earlier-builds.md#the-status-page) then takes about as long as any other page.

With 20,012 members, the overview, the vans, held work and the conflicts were looked at in Chromium, 1,280 and 390 pixels wide. Nothing overflowed or overlapped.
One figure was wrong: a device's *To fetch* is a full van's, since a sighting does not say which a member is.
