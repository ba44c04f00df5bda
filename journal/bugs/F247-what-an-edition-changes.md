# F247: An edition kept old figures, and undid splits without a word (F236)

**Found by.** The review of the manual's recipes.

**How it showed.** A feed's `7` did not replace `007`. An edition brought back a parcel that a crew had split, and deleted its pieces.

**Cause.** Texts were compared as numbers even in a file that Larch had not exported. Nothing looked at lineage.

**Fix.** An edition's texts are taken as they are. A `--replace` that would bring back a superseded record needs `--force`.

**Test.** `an_edition_keeps_its_own_figures_and_undoes_no_split_unasked`, in `larchdb/tests/cli/files_keep_their_meaning.rs`.
