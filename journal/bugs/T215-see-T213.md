# T215

It shares its cause and its fix with [T213](T213-a-change-of-limits-stranded-work.md).
