# C450

It shares its cause and its fix with [C223](C223-vans-kept-purges-of-keys-that-had-left.md).
