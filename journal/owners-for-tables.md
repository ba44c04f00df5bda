# Owners for tables

## The problem

Of about 230 tables, eight had an owner that the compiler enforced. Any file could write any of the rest. A search for
`TABLE.set` and `TABLE.remove` found 45 with writers in more than one module, and ten modules wrote the ledgers. A rule such
as "a branch's cached states go when its head does" then had to be remembered by each writer.

## Options

| Option | Verdict |
|---|---|
| A proof value at each write, as `UNPACKED.open(OWNER).set(..)`. The eight had this | It works, but changes every write, and reads worse |
| Declare each table in its owner's module | The schema then no longer shows the stored format in one place, and salvage needs a registry that reaches into 60 private modules. Several hundred reads, of the form `tables::BRANCHES.get`, would all change |
| A registry that the linker fills | A table that was left out would silently vanish in a salvage. Not tried |
| Keep the schema, and make the writing methods private to the owner | **Chosen** |

A table's type names its owner: `Table<Key, Value, Owner>`. The macro `own_tables!` gives a module its own `TableOwner` type,
and private methods `set` and `remove` for tables of that type. Rust lets a module and those inside it call them, and nobody
else. No read changed, and no write within an owner did. It costs nothing at run time.

Two ways out remain, and both show in the code. An owner can hand a table to a shared routine with `writable()`, and a test can
use `forged()`. The store's `Batch::set` also still takes any name.

## What went wrong

Moving the writes of `UNFINISHED_BACKUP` to its owner took a removal out of `becoming_a_backup`, and put it in that function's
caller. There was a second caller, in the same file, which a search of the backup's folder did not show. For eight minutes every
fresh backup stayed marked as unfinished. Dozens of tests would have said so, but the change looked mechanical, and was merged
once it compiled. **Moving a write changes behaviour, so it needs the tests.**

## What came after

This left 23 tables that anybody could write: those of mainlines, their dates, ledgers and steps, whose code was being redesigned.
They got their owners when [the crate was split](splitting-the-crate.md), which also changed how the macro works.
