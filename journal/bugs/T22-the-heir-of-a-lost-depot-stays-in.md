# T22: a stolen van stays in if the depot that gave it its new key is lost

**Fixed.** Found by an audit.

**How it showed.** A van took a new key at a depot that was then lost, or restored, before any other had heard. The van was stolen, and its name was revoked. When the thief
called, he was taken for the van's replacement.

**Cause.** Only a depot that had the key before the revocation could tell [an heir](../doubt-keeps-a-key-out.md), and none was left.

**Fix.** The burden of proof is turned round. A depot that admits a key under a revoked name signs a voucher, which says that it knew of the revocation. Without one the
key is an heir, and so is refused on links, in bundles and as an author, by vans too. So is any member that it admitted. The first depot to see it signs its revocation.

| Question | Choice | What was rejected |
|---|---|---|
| What carries a voucher? | An adoption that lists no commit, which e7d3cb9 passes on and ignores | A new kind of fact, which it could not decode. A second revocation of the old key, which would have had effects of its own on rulings and on the members that stay |
| Which revocations ask for one? | Those of this build, by a mark among the kept | All: the upgrade would shut out every replacement ever made |
| When is a caller judged? | After its facts have crossed, and before it is renewed or told anything else | At its first news, as before: a caller need never send any |
| Who may vouch? | A depot that is no heir itself and descends from none, or a replacement for its own next key | Any: a stolen heir would vouch for its next key |

Two mistakes showed in tests. A depot that the heir had admitted could revoke the heir first, and so choose who stayed. And the revocation of an heir that no roster listed kept nobody, which brought T12 back.

Dates were rejected, since a depot that has not heard may admit the heir after the revocation. So was the old key's retirement, which a thief can leave out.

**What it costs.** One more fact for each key under a revoked name. A depot of an earlier build signs no voucher, so in a mixed fleet a replacement must be
invited at an upgraded depot.

**Revocations from 0.1.** A depot repeats its own revocations of vans when it is upgraded from 0.1. One that 0.2 or 0.3 had upgraded missed that, so each depot now looks for such revocations whenever it starts.
That voids the name's unused invitations, once. A restored depot waits for its week of catching up, another depot or `members --confirm`, or it would shut out replacements that it has forgotten.
No depot repeats another's, which may be a thief's.

**Test.** `an_heir_stays_out_without_its_depot.rs`, and the model of thefts, whose depots are now also destroyed. `so_it_does_on_a_depot_that_missed_that_upgrade` covers those from 0.1.
