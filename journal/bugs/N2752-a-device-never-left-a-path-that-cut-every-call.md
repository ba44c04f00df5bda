# N2752. A device never left a path that cut every call

**Found by** an independent test of how members choose a depot.

**How it showed.** The path to a device's first depot cut each link after 4 KB. The device dialled it again for ever, and never tried its sound second depot. With work to send, it moved only after 120 s (N2750). Both came with [going back to the same depot](../work-outlasts-a-link.md).

**Cause.** A device judges what a depot owes by its oldest open call, and a closed link has none.

**Fix.** A link remembers whether it closed while a call awaited its answer, and that answer then counts as owed. The test also saw a device crawl through cuts at 5 to 12 KB. That was [N2751](N2751-a-van-stays-on-a-path-that-stalls-each-link.md).

**Test.** `a_device_leaves_a_path_that_cuts_every_call`.
