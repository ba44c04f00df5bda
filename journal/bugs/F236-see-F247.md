# F236

It shares its cause and its fix with [F247](F247-what-an-edition-changes.md).
