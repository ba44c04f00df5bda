# T2: a clone took a revoked depot's mainline from its seed

Found by an earlier review.

**How it showed.** `clone --seed`, with a bundle or directory that a revoked depot had made, exited with 0 on the thief's mainline.

**Cause.** The seed was checked only against its own facts, and became mainline before the clone had heard any other.

**Fix.** The clone keeps the seed's signed step, and checks it against what its depot says of the depots. A seed that no depot in good standing signed for
serves only as contents to compare with, as a seed of another fleet does.

**Cost.** A seed whose depot has since changed its key, or a depot's directory with work that it has not yet published, costs a comparison of trees.

**Test.** `a_seed_from_a_revoked_depot_gives_no_mainline`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
