# U3342. An upgrade shuts out the replacement of a van that took a new key

**Found by** an independent test of the upgrade guide.

**How it showed.** A van took a new key on the new side, and was then revoked on both sides and replaced. The nightly sync shut the new van out. A `rekey` lets it in again, and nothing is lost.

**Cause.** [The rule that spares a replacement](U2942-the-old-sides-revocation-shut-out-a-replacement.md) asks that both sides revoked the same key. The old side knows only the first.

**Open.** No fix has been tried. Matching by name would also spare a replacement from a revocation that was meant for it.

**Test.** [A script](../../checks/open_bugs/an-upgrade-shuts-out-a-rekeyed-vans-replacement.py) that is expected to fail. It needs the program of 0.4.0 in `$LARCH_04`, and is skipped without it.
