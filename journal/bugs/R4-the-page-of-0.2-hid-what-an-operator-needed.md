# R4. The status page of 0.2 hid what an operator needed

| How it showed | Now |
|---|---|
| A van deleted 5,941 parcels, and no page or metric mentioned a deletion | Tonight's keys are counted as added, changed and deleted, for the fleet and for each van |
| Vans that had not called for two days counted only as behind | Silence outranks being behind, unless work is known to be on its way |
| Of two moved vertices only the first showed, unmarked | Every differing word is marked, and the moves are drawn and measured |
| A code in the middle of an Arabic word cut it, and its halves swapped places | Marks cover whole words, and the telling letter is named after the value |
| A paused depot was a green "Healthy" | "Links paused" |
| A van whose bundle was applied here read "Syncing elsewhere" | "Syncing by bundle" |
| The filter of conflicts minded case and spaces, and counted nothing | It tries other spellings if none matches, and counts |
| A revoked van's work made "Vans merged 12" under "11 of 11 vans", and a clone of tonight left out older commits | The page says so under the counts. A clone cannot know when they merged |
| `/vans/`, `/index.html` and a wrong query gave JSON | A browser is led to the page, or gets one that says what is wrong |
| A trailing space did not show, two standings shared a colour, and warnings had backticks | Mended |
| A narrow screen hid columns | Each row wraps, with labels |

**Tests.** `crates/larchdb/tests/http/the_night_is_run_from_the_page.rs` and `the_page_is_green_only_when_all_is_in.rs`.
