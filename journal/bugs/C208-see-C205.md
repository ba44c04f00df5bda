# C208

It shares its cause and its fix with [C205](C205-a-wait-trusted-old-word-of-attachments.md).
