# A27. A refused merge had committed its source

**Found by** an audit, by reading.

**How it showed.** A merge that failed its guard had folded the source's saves into a commit with no message.

**Cause.** The source was sealed before the guard was looked at.

**Fix.** The guard is checked first as well.

**Tests.** `crates/larchdb/tests/replicas/a_guard_covers_all_that_a_call_does.rs`.

**Cost.** A guarded merge runs its condition twice. If the branch moves between the two checks, the source is still committed, which
loses nothing.
