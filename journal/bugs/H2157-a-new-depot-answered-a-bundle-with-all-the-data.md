# H2157. A new depot answered a bundle with all the data

**Found by** an independent test.

**How it showed.** A van lacked one edit. The old depot's reply took 1.6 KB, and its clone's 2.3 MB, with no warning.

**Cause.** A clone keeps only the ledgers that commits name, and no commit had been made on the van's mainline.

**Fix.** The depot also looks for that mainline among its dates, which it has inherited. It warns whenever a van that has a mainline must be sent everything.

**Test.** `with_a_bundle_that_has_only_what_a_van_lacks`.
