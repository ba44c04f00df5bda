# F246

It shares its cause and its fix with [F226](F226-patterned-keys.md).
