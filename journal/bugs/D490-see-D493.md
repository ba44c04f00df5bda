# D490

It shares its cause and its fix with [D493](D493-a-late-salvage-revived-replaced-values.md).
