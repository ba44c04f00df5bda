# T2516. A van can put another member's name on a side

**Found by** reading the documented limits. It is open, and narrower than they said.

**How it shows.** A van with an altered program signs a commit that carries a conflict, and names the depot as the author of one side. For a commit of any later format, the depots ignore those names and credit the signer. For one in the format of Larch 0.1 they keep them.
By reading, a commit that disputes another member's deletion under rules 18 or 20 can also choose the record that is credited to that member.

**Why it stays.** The ids of stored mainlines rest on how commits of 0.1 merge. Refusing such commits would lose the unsent work of a van that is upgraded late, and a certificate does not say which release issued it.
The van gains no write by this, since it may already save any value to that key.

**Test.** `each_side_that_a_commit_brings_is_credited_to_its_signer` in `crates/core/src/replica/conflicts/resolving.rs`, and the test beside it, which is expected to fail.
