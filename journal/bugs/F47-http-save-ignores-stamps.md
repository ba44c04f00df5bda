# F47. `POST save` took an export, and undid later work

**Found by** an audit.

**Cause.** It reads rows with the import's parser, which accepts stamps, and then saves every row.

**Fix.** It refuses stamped rows, and names `import`.

**Tests.** `crates/larchdb/tests/http/imports_follow_the_same_rules.rs`.

**Cost.** A program that sent exports to `save` must send them to `import`.
