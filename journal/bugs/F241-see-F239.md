# F241

It shares its cause and its fix with [F239](F239-dropped-columns.md).
