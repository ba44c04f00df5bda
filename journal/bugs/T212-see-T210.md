# T212

It shares its cause and its fix with [T210](T210-state-from-0.1-let-a-revoked-van-in.md).
