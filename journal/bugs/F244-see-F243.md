# F244

It shares its cause and its fix with [F243](F243-unlisted-coordinate-systems.md).
