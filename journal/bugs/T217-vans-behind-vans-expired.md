# T217: members that reached only vans expired

**Found by** a review of the guards on members.

**How it showed.** After five years, each of their commits was barred.

**Cause.** A depot renewed only its own callers.

**Fix.** It also renews the author of a commit that arrives in time. Only depots judge expiry, and they go by the latest renewal, so it need not reach the van. A member that neither writes nor calls a depot still expires.

**Test.** `a_van_whose_work_arrives_through_others_never_expires`.
