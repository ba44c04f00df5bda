# C228

It shares its cause and its fix with [C226](C226-attachments-went-by-who-began.md).
