# T36: a ruling made vans of e7d3cb9 refuse their depot

Found by an audit of the operator's tools. The fixes to rulings caused it.

**How it showed.** The only depot was stolen, and the thief ran `rekey`. The operator restored it, took a new key and ruled. After a van had
brought the thief's facts, the next ruling made every van of e7d3cb9 exit with 6.

**Cause.** The ruling made the thief's retirement of the old key final, and kept the operator's new key beside it. This build lets the ruling win. e7d3cb9
enforces a final revocation whatever the ruling keeps.

**Fix.** A ruling makes no retirement final. It lists the retired key as out, and the grants that stay, which both builds read alike.

**What it costs.** Nothing here. A replica of e7d3cb9 still refuses a member that a ruling has reinstated while a *revocation* of the depot that
admitted it stands. e7d3cb9 could express that only by letting the revoked depot back in. Upgrading the replica ends it, and the changelog says so.

**Tests.** The one in `trust/src/roster/settling.rs`, which fails without the fix. The audit's script, with vans of a real e7d3cb9, passes.
