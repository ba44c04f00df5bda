# F478: `supersede` undid later work on a parent that had no stamp in the file (F487)

**Found by.** The review of the rule on proof in working copies, with QGIS and geopandas.

**How it showed.** A join from an old export dropped a correction of its second parent. Pieces that were saved from a working copy did the same.

**Cause.** Only the parents that some row's stamp named were compared.

**Fix.** The others are compared with what the export showed. If this replica does not know that, or the rows have a working copy's labels, the file is refused.

**Test.** `a_join_supersedes_no_later_work_on_either_parent`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
