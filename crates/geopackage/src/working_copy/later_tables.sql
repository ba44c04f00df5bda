-- A file of Larch 0.3.0 gets these at its next check-in.
-- What a base was until a check-in of that generation saved an edit of it.
CREATE TABLE IF NOT EXISTS gpkg_larch_earlier (
    base INTEGER NOT NULL,
    generation INTEGER NOT NULL,
    in_place INTEGER NOT NULL,
    value BLOB
);
CREATE INDEX IF NOT EXISTS gpkg_larch_earlier_base ON gpkg_larch_earlier (base);
CREATE INDEX IF NOT EXISTS gpkg_larch_earlier_generation ON gpkg_larch_earlier (generation);
-- The cells that other work has changed while a program had the file open.
CREATE TABLE IF NOT EXISTS gpkg_larch_unseen (key TEXT NOT NULL, cell BLOB NOT NULL, PRIMARY KEY (key, cell));
-- The sides that the layer of conflicts shows, with the numbers of their rows.
CREATE TABLE IF NOT EXISTS gpkg_larch_sides (
    fid INTEGER PRIMARY KEY AUTOINCREMENT,
    name TEXT NOT NULL UNIQUE,
    feature BLOB
);
-- The ids of the splits and joins that a base's key had been through, with spaces between them.
CREATE TABLE IF NOT EXISTS gpkg_larch_lineages (base INTEGER PRIMARY KEY, ids TEXT NOT NULL);
