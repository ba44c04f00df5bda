# A52. Bundles did not clear an offer that a restore withdrew

**Fixed.** Found by an audit of the clients, by reading.

**How it showed.** A van's upload was cut, the van was restored from before that commit, and it went on by bundles. The page said
*Work to deliver* until its next link. Nothing was lost by that.

**Cause.** A40's fix replaces the offers at a link's first news. A bundle did not touch them.

**Fix.** A depot notes each van's last bundle that left nothing out. The page ignores the van's offers if that bundle is known to be later than the link. It is, if its mainline is larger than
both the van's and the depot's were then. That takes a second round, and costs one small write for each bundle.

**Rejected.** Clearing them at any bundle would turn the page green for a bundle that was written before the offer. **Our first fix** removed the stored offers as the bundle was applied.
The bug's script still failed, since a server stores a link's sighting up to a second after it ends, and so put them back.

**Test.** `or_until_a_bundle_that_is_known_to_be_later` in `the_page_is_green_only_when_all_is_in.rs`.
