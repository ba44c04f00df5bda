# Revoked authors, and new keys

**The problem.** In 0.1 a revoked van's commit merged as soon as any other crew had built on it, so a thief needed only one
crew to merge his branch. Links and bundles also differed: a link took the commit if anything in the inbox needed it, and a bundle
only if its child was in the same file. These choices were made by working through cases, which are the tests in
`revoked_keys_stay_out.rs` and `keys_are_replaced_in_place.rs`.

| Rule at a depot that knows | Why not |
|---|---|
| Never merge it | A depot that merged it before hearing could never agree with the others |
| Merge it if any commit's ledger lists it | A van writes its own commit's ledger, and can list anything |
| Merge it if a depot offers it | Depots also offer what is only waiting with them |
| **Merge it if a depot in good standing has it in its mainline, or an operator accepts it** | One depot that has not heard still lets it in for all |

Between linked depots the plan of steps says what the peer has merged. A bundle now marks each commit that its maker had merged.

**Where it waits.** Left in the inbox, a barred commit would make every later `sync` report waiting work, and a thief could fill
a depot through any van that carries for him. So it is kept out, and only its id and author are stored. Its descendants then wait as they
would for a lost commit, and the existing write-off frees them. Every merge checks its step again, because a revocation can
arrive after the commit. Taking a commit out of the inbox at first made a carrier's sync fail, if it had just offered that commit.
A replica now still hands over a commit that it has barred, and the peer judges it.

A peer offers a commit once, so a barred one was asked for again only when an operator accepted it. A ruling or an adoption lets it
in as well, and now has it fetched over a link that stays up.

**A van on a thief's mainline** said nothing for a minute, the time that a van gives slow depots to catch up. With a minute's pause after
refusing the thief, the simulator's fleet stalled. No depot catches up with a revoked one, so the van now reports that mainline at once.

**A new key** must not strand the commits that the old one signed.

| Option | Why not |
|---|---|
| Sign them again | Their ids change, and other crews may have built on them |
| Leave the old key good | Replacing a leaked key would achieve nothing |
| Accept any ancestor by the same name | A van takes back commits that bear its name, so it would pass on the thief's |
| **The new key signs a list of them** | 32 bytes a commit, kept by every replica |

**A clock in 2099.** A depot cannot tell a wrong clock from five idle years. Refusing every van loses a night, and renewing
certificates by that clock would leave them good until 2104. Its own certificate shows the jump, since it renews that yearly. So it
renews nobody, reports itself unhealthy, and believes its clock about a peer only if that peer's clock agrees.

**Sending only new facts.** 0.1 compared one digest, and sent all facts both ways if it differed. A list of ids would still grow with
the roster, and a cursor for each peer would be wrong after a restore. The two ends now split ranges of ids sixteen ways until the
differing ones are small. With 2,000 revocations (705 KB, so 1.4 MB both ways in 0.1), one more costs 2,049 bytes both ways
together, and three round trips beyond the greeting. Equal rosters cost no round trip. The figures are encoded sizes without TLS,
from `cargo test -p larch-trust --test rosters_swap_differences -- --nocapture`.

## A barred commit that nothing waited for

At first a depot named a barred commit only if other work waited for it. Once the simulator took real backups, one seed in
500 showed the gap. A van's commit reached a depot and waited there for a parent. The van was restored from an older backup and then
given a new key, which revoked the old one. The new key could not adopt a commit that it had never heard of, so the depot took that
commit out of its inbox, and told nobody. It was delivered work, and had gone in silence.

Merging it is not an option, since nothing tells it from a thief's. So a depot now names every barred commit that it had
taken, until an operator accepts it or writes it off. Commits that it turned away at the door are still named only if work waits for
them: otherwise a thief could fill the list.
