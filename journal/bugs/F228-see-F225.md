# F228

It shares its cause and its fix with [F225](F225-splits-that-a-file-had-not-seen.md).
