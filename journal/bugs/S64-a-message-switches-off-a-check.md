# S64. A commit's message switched off the check for disk images

**How it showed.** A crew committed with the message `Values kept beside …`, which a depot gave its own commit on doubting an image. The depot then took the image for dealt with,
and a deleted key came back with no conflict. A crew's message could also pass for a revert, or for edits that were saved again after damage.

**Cause.** Larch recognised its own commits by their messages.

**Fix.** [Rule 4](../disk-images.md) needs no such commit. Rule 6 carries the purpose of the others, and the ledger repeats it for vans.
Commits of earlier releases had nowhere else to say it, so their messages keep their meaning.

**Tests.** `a_message_decides_nothing.rs`, and `no_message_stops_a_depot_from_doubting_an_image` in `copies_drop_nothing_on_a_guess.rs`.
