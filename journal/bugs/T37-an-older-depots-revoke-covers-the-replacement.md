# T37: an older depot's `revoke` shuts out the replacement

Found by an audit of the operator's tools. **The behaviour stayed, and the upgrade guide was wrong.** [U2942](U2942-the-old-sides-revocation-shut-out-a-replacement.md) has since changed it for a replacement that this release admits.

**How it showed.** In a fleet that was half on 0.1, a van was revoked in both halves, as the guide says, and replaced at the upgraded depot. When the halves met,
the replacement was revoked. The same happens if an older depot revokes, by key, a van that `--keep-old-key` has replaced.

**Cause.** A revocation covers every key of the name that its depot had not heard of. An older build does not list the keys that it had heard of, so its
revocation covers any namesake that was known before it.

**Why it stays.** The older depot signs the same fact whether the operator means the old key or its stolen successor. Sparing a key that has a voucher
for another revocation was tried for restored depots, and let a thief in ([T35](T35-a-repeated-revoke-misses-a-stolen-replacement.md)). The replacement keeps its work, and a new key lets it back.
The guide now says that, and to upgrade the depots first where one can.
