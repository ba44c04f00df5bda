# F29. `export --json` named one version and wrote another

**Found by** an audit.

**How it showed.** Beside a writer, about one export in eight named a root that did not have its rows.

**Cause.** The command took one snapshot to name, and the export took another.

**Fix.** It names the snapshot that the export read, after the rows.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `an_export_names_the_version_that_it_wrote`.

**Cost.** The line comes after the rows. The test does not force the race; a run of 600 exports beside a writer had no mismatch.
