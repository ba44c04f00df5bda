# N2920, N2921. A photo never left a path that cut each link

**Found by** an independent test of how members choose a depot.

**How it showed.** The path to a van's first depot cut each link after 20 KB, and the second was sound. The van dialled the first for ever, so `wait --delivered` never ended. A read of a photo hung, and then failed. 0.4.0 went on to the second depot.

**Cause.** What a depot owes left out attachments, so each link seemed to have ended with no work in hand. And a read gave each new link fresh tries, but gave up if a cut met its question.

**Fix.** A call about an attachment that a broken link has left unanswered is owed, and its pieces count as progress. A read goes on over broken links, until nothing has come for a minute. A limit of twelve links was tried first, but those can pass before the van tries another depot.

**Tests.** `a_photo_leaves_a_path_that_breaks_before_a_piece_has_crossed` and `a_photo_goes_on_at_the_depot_that_has_its_pieces`.
