# N16: a van could seal a commit that no peer accepts

Found by an earlier review.

**How it showed.** A van merged 4,097 local branches and saved a key. The depot refused its bundle with "malformed commit: it is too
large", and every later commit descended from that one.

**Cause.** A commit may name 4,096 parents. That was checked on receipt, and not when sealing.

**Fix.** Before it seals, a branch with too many tips gathers them under empty commits. A depot's write-offs count towards the limit there
too. Every commit that a replica seals then passes `Commit::check_form`, which is a receiver's check without the signatures.

Refusing the merge would have been simpler, but tips also grow when a branch takes on other members' commits, which must not fail.

**Cost.** One empty commit for each 4,096 tips. A commit that an earlier release has sealed with too many parents is still refused.

**Test.** `crates/larchdb/src/tests/a_van_seals_only_what_peers_accept.rs`.
