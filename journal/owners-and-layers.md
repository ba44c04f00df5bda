# Owners for commits, and layers that a test checks

## The problem

In 0.2 the inbox was written in 16 places, and links and bundles each decided for themselves which commits to take. 23 of the 42 bugs of custody mention bundles.
The architecture page said that each layer used only those before it, but `replica/` called into `exchange/`, `sync/` and `files/`.

## Options

| Option | Outcome |
|---|---|
| One new table with a state for each commit | Not built. It needs a migration of every replica, and a commit's state also depends on the ledger, which moves without it |
| One type that reads the state from today's tables, and alone may write them | **Chosen.** No stored byte changes. A table names its owner in its type, so a stray write does not compile |
| A crate for each layer, so that the compiler checks them | Not built. Rust allows no method of `Replica` outside its crate, and bundles, files and sync all add some |
| A test that reads the architecture page's table | **Chosen.** The page cannot drift from the code |

## What each change gained

- **One gate.** A link, a carrier and a bundle all ask `Gate::admit`, whose decision is a pure function, and store through `Gate::keep`. Second copies are of merged commits, so they use only `keep`.
- **A flake's cause.** `checks turmoil` read `status` and then ran `accept`, which failed if another depot had let the commit through in between. Any operator could meet that race.
  With one state to ask, a decision that has been made already is no error.
- **Layers.** Steps, parcels and sealing on a full disk moved down into `replica/`, which stores and collects them.

Searching for `crate::exchange` was not enough. More calls went upwards as methods of `Replica` that `exchange/` defined, so the test looks for those too.

## Counts

"After" is the commit that added this page, so it includes other work of the same days.

| | 0.2 (`cadec05`) | After | 0.3.0 |
|---|--:|--:|--:|
| `Replica` | 291 methods in 64 files | 276 methods in 63 files | 302 methods in 68 files |
| `Node` | 258 methods in 55 files | 262 methods in 55 files | 167 methods in 45 files |
| `HeadEdit` | 84 methods in 16 files | 78 methods in 13 files | 96 methods in 16 files |
| Tables | 108 | 112 | 168 |
| Tables keyed by commit | 16 | 16 | 21 |
| `is_depot()` | 192 | 184 | 63 |
| `Duration` constants | 103 | 107 | 149 |
| Writes of the inbox | 16 | 2 | 2 |
| Files of `replica/` that name a later layer | 9 | 0 | 0 |

The two writes of the inbox are `share` and `unshare`. The number of tables did not fall: they were given an owner, and not joined.
By 0.3.0, `Van` and `Depot` had taken much of `Node`, and the new features had added their tables. Some calls of `is_depot()` only became a named duty, which is still a branch. Most that remain ask about a peer.

```sh
cd crates/larchdb/src
files=$(find . -name '*.rs' -not -path './tests/*')
methods() { awk -v T="$1" '$0 ~ "^impl(<.*>)? " T "(<.*>)? \\{" {p=1} /^}/ {p=0} p && /^    (pub[^ ]*( [^ ]*\))? )?(async )?fn / {n++; f[FILENAME]} END {print T, n, "methods in", length(f), "files"}' $files; }
methods Replica; methods Node; methods HeadEdit
echo tables $(grep -hE '^    [A-Z_0-9]+ = "' tables/*.rs | wc -l)
echo by commit $(grep -hE '^    [A-Z_0-9]+ = ".*", CommitId =>' tables/*.rs | wc -l)
echo is_depot $(grep -oh 'is_depot()' $files | wc -l)
echo durations $(grep -hE 'const \w+: (std::time::)?Duration' $files | wc -l)
echo inbox writes $(grep -hE '\bINBOX(\.open\(OWNER\))?\.(set|remove)' $files | wc -l)
echo upwards $(grep -rE 'crate::(sync|exchange|bundle|files|http)::' replica | grep -v '//' | cut -d: -f1 | sort -u | wc -l)
```
