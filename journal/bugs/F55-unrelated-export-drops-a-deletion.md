# F55. An unrelated export made `--replace` leave a provisional key behind

**Found by** an audit of the clients.

**How it showed.** A van guessed that a key was absent, and a program's rows with `--replace` lacked it. If the van had ever exported another range as JSON Lines,
the key came back at the next sync with no conflict.

**Cause.** A guessed absence was saved again only if the file looked like no export, and any export with none of its keys counted.

**Fix.** That condition is gone. Plain rows with `--replace` always say that the keys which they lack are absent.

**Tests.** In `crates/larchdb/tests/merging/a_guess_is_never_taken_for_a_fact.rs`: `a_file_that_replaces_all_deletes_a_key_that_is_guessed_to_be_absent` now also runs after two kinds of export.
It fails without the fix.

**Cost.** A filled-in empty export makes a conflict of such a key if the guess was wrong, though its clerk never saw the key.
