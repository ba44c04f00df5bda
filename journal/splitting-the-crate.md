# Splitting the crate

## The problem

`larchdb` had 92,000 lines at 49bbd794, and 107,000 before this change. Its layers were folders, which only a test that searched the text kept apart.
That test had to exempt the schema, which named types of every layer. It could not see that `files` used `rows`, or that `replica` called methods which `exchange` had added to a step's `Claim`.
The compiler found both at once.

## The result

| Crate | Lines, with its unit tests | Has |
|---|--:|---|
| `larch-records` | 1,600 | Ids, errors, encoding, typed tables |
| `larch-history` | 15,200 | Commits, branches and the rules of merging |
| `larch-core` | 38,300 | The replica, its schema, and files |
| `larch-sync` | 40,100 | Exchange, bundles and links. 6,300 of those lines are tests that forge messages |
| `larchdb` | 12,600 | The public paths, HTTP and the program |

The same 2,658 tests ran before and after. No stored byte changed.

## Where to cut

The study put `exchange` and `bundle` in the core. That made it 50,000 lines, which is over half of the old crate.
`files` has to stay there, since it gives `Branch` methods. So `exchange` and `bundle` went up. Three records of steps that the replica reads had to come down first.

## Keeping `replica.sync(..)`

Only a type's own crate can give it methods, and links need the replica.

| Option | Verdict |
|---|---|
| Extension traits | Every program would need a new `use`. It breaks the manual's examples |
| Keep links in the replica's crate | One crate of 78,000 lines |
| A wrapper that forwards every method | Every signature and its docs twice |
| A wrapper that derefs, and repeats only the 15 calls that make a replica or its attachments | **Chosen.** The code of links did not change, since `&Replica` coerces |

**It has a cost that I had not expected.** `replica.branches()` works, but the path `Replica::branches` does not. No example in the docs has such a path, but our own code had seven, so other programs may too.
`Unconfirmed::read(&replica)` also became `replica.unconfirmed()`, since errors carry that type and are in the lowest crate. The changelog has both steps.

About 215 methods and fields of public types had to become public for a higher crate. They are hidden from the docs, but a program could call them.
The compiler also no longer notices when such an item is unused, or when a public item of the three lower crates lacks its docs.

## Tables across crates

A salvage must know every table, and it is in the core. History reads tables that the core owns, and links own tables that the core must list.

| Option | Verdict |
|---|---|
| A catalogue of all names in the lowest crate, and types at each owner | All 233 tables in two places |
| A registry that the linker fills | A table that it missed would vanish in a salvage |
| Declare a table in the lowest crate that needs it, and let a higher one take it on | **Chosen.** About 40 tables have a second line, which names no string |

Private methods cannot be added to a type of another crate. So `own_tables!` now gives its module a type of its own, which derefs to the table for reading.
The one way to make a writable table is a function that clippy forbids everywhere else.

The last 23 tables got owners too. Most needed only a small method, such as `Step::make_head`. The dates became one folder.

## What went wrong

- Log targets are module paths, so they changed. The program picks its notes on damage by target, and the simulator picks its traces so. Neither would have failed to compile. A search for the old name found them.
- Seven tests found their stored fleets relative to their own crate, and failed once they had moved.
