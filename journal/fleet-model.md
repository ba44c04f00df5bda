# Checking a fleet whose hosts do not talk

**The problem.** The runner has to know what mainline should hold after 800 vans have made 10,000 edits each, some of
them after nights away, on a hundred hosts that share only a plan file. A crew's edit also depends on the value that it sees.

| Option | Cost |
|---|---|
| Each van logs its edits, and the logs are gathered | 1.4 GB a night to copy about |
| Each van reads current values from Larch | The model would then trust the product that it judges |
| Each host replays a full map of the fleet | Keys and values of every edit, about 2 GB a night, on every host |
| **Keep only who visits which key, and replay a key on demand** | About 80 bytes an edit, on one host; the rest keep only their own vans' keys |

The last works because keys are independent, and an edit is a function of the seed, the van, the day, the key and the old
value. "Has seen" needs no history either: a crew has seen its own earlier days, and last night's mainline if it was there. A
test checks that shortcut against explicit sets of known writes, with absent vans and values that recur.

The price is that the model takes earlier nights to have converged, so a run stops at its first failed night.

**Conflicted keys.** The provisional value is Larch's choice, and the model does not copy that rule. It accepts any side as
the value, demands the exact set of sides in `conflicts`, and drops a generated edit that equals a side, because such an edit
may or may not be a write.

**When is a mainline whole?** Comparing with the model's root would need the provisional rule and a fresh import each night.
Reading keys at every new mainline would load the vans that we are timing. So the runner uses the count of crew commits that
`serve` announces, one for each van's day. Saves in the night spoil the count.
Then each day carries a marker key, and the runner counts markers, but only once the count of commits could be enough.

We guessed that the full check afterwards would keep that count honest, and were wrong. The runner read the count of the base's
commits before the depot had merged its import, so it stopped every clock one commit early, and every check still passed. It showed
when a night of 82.9 s was reported as 73.6 s. Now the mainline that stops the clock must be the night's last. The markers had a
race too: they were read from `main`, which on a depot moves a moment after the announcement. They are now read from the announced id.

**Saves in the night** go to keys of their own, beside random parcels. Whether one such save has seen another depends on timing,
so shared keys would have no single right answer to check. They test that nothing acknowledged is lost, not conflict handling.

**Peak memory** is `VmHWM` from `/proc`, read once a second and before each kill. The `ru_maxrss` of `wait4` would be simpler,
but on Linux it carries over from before `exec`, so a server would report the runner's size.

**A van is held to four cores, and yields.** At first each stand-in van saw all 32 cores and sized its pools for them: 0.98 s of CPU and 264 MB
for 4,000 edits, against 0.36 s and 120 MB with four threads. We set its processor affinity, which needs no knowledge of Larch's thread pools. Then 300 vans
applying a night at once starved the runner, whose links ran dry for 11 s in all. Real vans cannot slow a link or a depot, so they now run at
niceness 10, and the runner reports its own lag: under 0.1 s with 800 vans.
