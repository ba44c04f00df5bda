# F204: `supersede` with an old export undid a correction

**Found by.** The review of working copies.

**How it showed.** The exported owner replaced one that had synced since.

**Cause.** `supersede` never read the stamps.

**Fix.** It refuses a file in which any stamp is of another value of an old key. An import would merge, but nothing tells which piece the later work is about.

**Test.** `pieces_of_an_old_export_supersede_no_correction`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
