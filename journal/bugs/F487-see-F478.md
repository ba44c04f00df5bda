# F487

It shares its cause and its fix with [F478](F478-supersede-and-unstamped-parents.md).
