# T24: a revoked carrier's last bundle drops other members' commits

**Fixed.** A tester suspected it, and an experiment showed it.

**How it showed.** A van carried a neighbour's day and was revoked. The depot refused its last bundle, kept the van's own commits as barred, and dropped the neighbour's without a word.

**Cause.** It kept only the commits that were barred, since it believed nothing else in the file. But every commit is signed by its own author.

**Fix.** A depot takes all the commits of such a bundle, and judges each by its author. That also covers a maker that the bundle's own facts shut out, and commits that a new key has adopted.

**What it costs.** `bundle apply` can exit with 6 and yet move mainline. A restored depot that is holding its vans off takes only the barred ones, so apply the file again afterwards.

**Test.** `a_revoked_carriers_last_bundle_still_delivers_other_members_commits` in `revoked_keys_stay_out.rs`.
