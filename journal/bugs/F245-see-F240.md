# F245

It shares its cause and its fix with [F240](F240-records-keyed-by-fid.md).
