# C406

It shares its cause and its fix with [C201](C201-retiring-a-depot-left-work-on-it.md).
