#!/usr/bin/env python3
"""After an export, the office changes a value and then saves the exported one again. The file has a third.

Right: a conflict, as a `put` would make that had seen neither of the office's writes.
Larch: the file's value replaces the office's. A van sees only that the key is as the file showed it.

With CONTROL=1 the office leaves its first change.
"""

from pathlib import Path

from checks.open_bugs.lib import CONTROL, Server, end, must

must("depot", "init")
must("depot", "put", "7", "orchard")
depot = Server("depot")
depot.clone("van")
Path("lots.jsonl").write_text(must("van", "export").replace("orchard", "meadow"))
for value in ["pond"] if CONTROL else ["pond", "orchard"]:
    must("depot", "put", "7", value)
    must("depot", "integrate")
must("van", "sync", depot.address)
must("van", "import", "lots.jsonl")
must("van", "sync", depot.address)
conflicts = must("depot", "--json", "conflicts")
end(int(not conflicts), f"lot 7 is {must('depot', 'get', '7')}, and the conflicts are {conflicts!r}")
