# F2327: Programs' damage was saved as edits

**Found by** an independent test.

**How it showed.** A spreadsheet read an export in a Western code page, and garbled every accent. One in another language made dates and amounts of texts (F2334). JavaScript rounded long whole numbers (F2335).

**Cause.** No rule doubted these.

**Fix.** Each is refused with its cause.

**Test.** `what_may_be_a_programs_damage_is_refused`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.

**What the first fix missed,** as a review of it found. Any word with as many letters as the old one had bytes was called garbled (F2410), so the letters must now be those of a code page. `spring 2024` could not be made exact (F2413).
