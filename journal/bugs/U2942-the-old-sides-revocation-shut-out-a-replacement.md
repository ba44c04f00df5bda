# U2942. The old side's revocation shut out a replacement

**Found by** an independent test of the upgrade guide.

**How it showed.** A van was revoked on both sides of an upgrade, as the guide says, and replaced on the new side. The nightly sync then shut the new van out.

**Cause.** A revocation covers every key of the name that has no voucher for that very revocation. [T37](T37-an-older-depots-revoke-covers-the-replacement.md) was the same.

**Fix.** This release marks its revocations. A voucher for a marked one also answers an unmarked one of the same key. The old side can never hear of the replacement, so the guide says to revoke that on the new side.

A second revocation by this release still covers the replacement, since its operator [may mean it](T35-a-repeated-revoke-misses-a-stolen-replacement.md). The same two facts arise whether the replacement is honest or stolen, so no rule can tell them apart.

**Not done for a depot's members** (U2148). A marked revocation of a depot could likewise keep the members that an unmarked one does not list. But then a thief with a live depot's key and a long revoked one's could bring in members that no later `revoke` names.
The guide says to retire an upgraded depot on the new side only.

**Cost.** A revocation takes 16 bytes more.

**Test.** `the_old_side_of_an_upgrade_does_not_shut_out_the_new_sides_replacement`.
