# A25. An option was taken for a bound

**Found by** an audit, by reading.

**How it showed.** `import --replace --prefix $EMPTY --dry-run` took `--dry-run` as the prefix, and saved.

**Cause.** A bound may start with a dash.

**Fix.** A bound that starts with two is wrong usage, unless it is joined to its option by `=`.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs`.

**Cost.** Such a bound must be written `--prefix=--x`.
