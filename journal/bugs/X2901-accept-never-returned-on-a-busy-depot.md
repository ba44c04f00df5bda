# X2901 and X2944. `accept` never returned on a busy depot

**Found by** two independent tests, one of overloaded depots and one of the operator's tools.

**How it showed.** With 2,000 commits held and 35 more a second arriving, `accept` ran until it was killed after 150 s. So did `reject`, `integrate` and the bundle commands. On a quiet depot each took under a second.

**Cause.** They merged until a step found nothing ready, and `serve` refilled the inbox during each step. 0.4.0 has the same loop.

**Fix.** A command merges what was in the inbox when it began. It takes one more step, for any commit that merging those has put back.

**Test.** `a_command_that_merges_ends_although_commits_keep_coming`.
