# C216

It shares its cause and its fix with [C214](C214-a-bad-sector-was-not-damage.md).
