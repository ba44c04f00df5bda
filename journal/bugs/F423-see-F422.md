# F423

It shares its cause and its fix with [F422](F422-columns-that-clash.md).
