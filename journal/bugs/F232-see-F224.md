# F232

It shares its cause and its fix with [F224](F224-an-edit-that-was-kept-lost-land.md).
