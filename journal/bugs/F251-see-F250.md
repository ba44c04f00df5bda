# F251

It shares its cause and its fix with [F250](F250-rows-that-a-refresh-leaves-out.md).
