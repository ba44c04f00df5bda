# C201. Retiring a depot reported success and left work on it (also C202, C203, C406, C445)

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** Every command exited with 0 while attachments stayed on the leaver: those that another leaver shared, that the peer refused, or that did not fit one bundle. So did a barred day that the peer had no room for, and work that came between the last sync and the stop.

**Cause.** A depot gave only what no other had, and refusals were only logged. The recipe synced before it stopped the service.

**Fix.** See [what is unconfirmed](../unconfirmed.md). A depot that had no room for a barred commit takes it once it has, where it used to refuse it for good. The recipe now stops the service first, and a server [repeats an earlier sync](C445-retiring-a-served-depot-loses-work-that-came-after-its-sync.md) as it stops.

**Tests.** `a_retiring_depot_hands_everything_over.rs`.

**Cost.** In that entry.
