# N29: a sync never ended beside a depot that kept committing

Found by the scenario `transfers` of `checks`. The fix of C5 caused it.

**How it showed.** Four of 50 syncs on slow links were still running after 180 s, with their vans' mainlines moving all the while.

**Cause.** A sync ends by taking the depot's own commits for safekeeping, until none is left. Mainline went on arriving, and with it more of them.

**Fix.** It takes those that it lacked when it began on that. **Cost.** Later ones wait for the next sync.

**Test.** That scenario, in which the depot saves every 0.3 s. It depends on timing, and there is no smaller test.
