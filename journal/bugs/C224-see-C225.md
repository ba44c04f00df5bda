# C224

It shares its cause and its fix with [C225](C225-a-restore-undid-a-purge.md).
