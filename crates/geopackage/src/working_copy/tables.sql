CREATE TABLE gpkg_larch_about (format INTEGER NOT NULL, json TEXT NOT NULL);
-- Each record that the layer has shown, from one generation until another. A row's label names one by its id.
CREATE TABLE gpkg_larch_bases (
    id INTEGER PRIMARY KEY,
    key TEXT NOT NULL,
    fid INTEGER,
    since INTEGER NOT NULL,
    until INTEGER,
    value BLOB
);
-- What bases become if the check-in that is under way saves its edits.
CREATE TABLE gpkg_larch_intents (base INTEGER PRIMARY KEY, value BLOB);
-- With no constraint, since a trigger takes its way with conflicts from the statement that fires it.
CREATE TABLE gpkg_larch_touched (fid INTEGER);
