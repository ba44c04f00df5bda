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

## What is left

The tables of mainlines, their dates, ledgers and steps are listed under `Unowned`, and anybody can write them. Their code was being
redesigned at the time. The dates need only a folder: `arrivals`, `inherited_dates`, `old_places` and `totals` under `dates`. The steps
need their records' types to move down, since `exchange` defines and writes them, and `replica` removes them.

Private methods on `Table` can be added only within its crate. When `larchdb` is split, the macro must wrap the table in a type
of the owner's own instead. The schema still names types from every layer.
