# N2168. An upload began again at each depot

**Found by** an independent test of 0.4.0.

**How it showed.** With four depots and a link that was cut every 200 KB, an upload took 4.0 times its bytes.

**Cause.** As in [N2167](N2167-a-download-stalled-at-each-cut.md). Each depot keeps only the pieces that it was sent. A link that went silent ended in a trial of another depot, with the same result.

**Fix.** The same. A member whose link goes silent dials its own depot beside the next.

**Test.** `an_upload_goes_on_at_the_depot_that_has_its_pieces`.
