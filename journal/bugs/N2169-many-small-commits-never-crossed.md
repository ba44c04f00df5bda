# N2169. Many small commits never crossed a link that drops

**Found by** an independent test of 0.4.0.

**How it showed.** None of 7,000 commits arrived in 61 links of 200 KB.

**Cause.** Each link's first news offered the whole inbox, and nothing was fetched until all of it had come. A wait's question listed it all again.

**Fix.** Offers go in pages, and the receiver asks for each. Commits that the depot has taken come last. A long question waits until its commits have been taken.

**Test.** `a_backlog_whose_ids_alone_outlast_a_link_crosses_it`.
