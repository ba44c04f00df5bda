# X2161. A wave of joins stopped the followers

**Found by** an independent test of the system's limits.

**How it showed.** While 4,000 devices joined six depots, a save took 21 to 32 s to reach every depot.

**Cause.** Each depot passed each new member on to every other. A link's reader stored each such notice alone, under the lock on members, even if it knew the fact. Offers, intents and heads queued behind that.

**Fix.** Known facts are dropped before any lock. The first admission of a van is stored beside the link, in batches, and only its own depot sends it at once. Any other fact is still stored before what follows it, and after the admissions that came before it. The wait is now 0.6 s. See [the design](../a-crowd-under-stress.md#joins).

**Cost.** A depot with no link to a newcomer's own depot hears of it [up to 2 s later](X2701-a-wave-of-joins-hid-members-from-a-far-depot.md) for each link between them. The protocol has one more notice and one more request.

**Test.** `joins_hold_no_work_up.rs`.
