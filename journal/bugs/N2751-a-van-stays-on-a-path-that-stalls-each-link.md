# N2751. A van stayed on a path that stalled each link

**Found by** an independent test of how members choose a depot.

**How it showed.** The path to a van's depot went silent after 60 KB of each link. The van dialled a sound depot 17 times, hung up on it each time, and had not finished 600 KB after 90 s. 0.4.0 moved after the first silence.
Over a path that was cut every 4 KB, a van made 297 links with no pause. A device crawled through cuts of 5 to 12 KB.

**Cause.** Any progress renewed the member's patience, so the first depot won each redial and no trial was held.

**Our wrong guess** was that the bytes were repeated ones, and that counting only stored bytes would do. Parts of pieces are kept, so that progress was real. It was only slow.

**Fix.** Each break counts against a path, and a few bring [a trial of another](../work-outlasts-a-link.md#paths-that-crawl). A link that carried less than a piece is followed by a pause.

**Tests.** `a_vans_download_leaves_paths_that_crawl`, `a_devices_download_leaves_paths_that_crawl`, `an_upload_settles_at_one_depot_if_every_path_crawls` and `links_that_carry_next_to_nothing_are_not_redialled_without_a_pause`.
