# N86. A van went on downloading a mainline that a bundle had brought

**Found by** the simulator: `--replay 18004910`, one of 10,000 fresh seeds. The fleet had settled, and did not go quiet.

**How it showed.** A van was taking a step of 4 MB over a link of 20 kB/s when a bundle brought it a later mainline. It finished the download, and every later step waited behind it.

**Cause.** A download ended early only if the van reached that very mainline. With that mended the seed failed again, since a comparison of trees had no such check at all.

**Fix.** Both end once mainline has moved, and has more commits than the one that they lead to.

**Test.** `a_download_is_given_up_when_a_bundle_brings_a_later_mainline`, in `crates/larchdb/tests/backups/a_van_stops_carrying_what_has_merged.rs`.
