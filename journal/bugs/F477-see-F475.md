# F477

It shares its cause and its fix with [F475](F475-rows-that-lack-an-edit.md).
