# R1. Weeks of ordinary work that were sealed at once counted for one date, and were held

**How it showed.** A van that was out of touch for eight days of 10,000 edits passed the limit of 75,000.

**Cause.** A commit has its first and last save's times, and no counts for the days between.

| Option | Result |
|---|---|
| Divide by the dates that a commit spans | Not built. Most commits that cross midnight would get twice the limit |
| Sign counts for each date | Not built. It needs a new rule, and `reject` would still take every day's edits |
| Seal at every change of date | Not built. Each van makes more commits, and `undo` of yesterday's typo becomes a withdrawal |
| **Seal at a change of date, if the saves are over a quarter of a limit** | Chosen. What is carried over leaves the new day three quarters of its limit |

The quarter was not tuned. The busiest ordinary day in the tests is two thirds of the limit. Over 100,000 edits, damage or a tight disk leave the saves as they are, since a save must not wait long or fail to prevent a hold.

**Tests.** `ordinary_days_out_of_touch_are_not_held_and_a_slip_after_them_is` and `light_days_stay_unsealed_and_a_busy_one_can_still_be_undone`.
