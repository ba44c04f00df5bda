# F234

It shares its cause and its fix with [F227](F227-parents-of-a-row.md).
