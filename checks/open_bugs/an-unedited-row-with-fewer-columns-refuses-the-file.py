#!/usr/bin/env python3
"""A van changes the `use` of lot 2, and exports a table before it syncs. A clerk drops the column `use`,
edits lot 1, and imports the file at the depot.

Right: lot 1 is saved, as it was by Larch 0.4.0. The row of lot 2 is unedited, and equals what is stored.
Larch: the file is refused for lot 2. With --keep-mine, lot 2 then conflicts with the van's work.

With CONTROL=1 the van syncs before the import.
"""

import csv

from checks.open_bugs.lib import CONTROL, Server, end, must, run

must("depot", "init")
must("depot", "import", "-", "--format", "csv", "--key", "lot", stdin="lot,owner,use\n1,A,farm\n2,B,farm\n")
depot = Server("depot")
depot.clone("van")
must("van", "put", "2", must("van", "get", "2").replace("farm", "shop"))
must("van", "export", "-o", "all.csv")
if CONTROL:
    must("van", "sync", depot.address)
with open("all.csv", encoding="utf-8-sig") as source, open("owners.csv", "w") as target:
    rows = list(csv.DictReader(source))
    rows[0]["owner"] = "Buyer"
    writer = csv.DictWriter(target, [name for name in rows[0] if name != "use"], extrasaction="ignore")
    writer.writeheader()
    writer.writerows(rows)
done = run("depot", "import", "owners.csv", "--key", "lot")
if not done.returncode:
    end(0, "right: the file is imported")
must("depot", "import", "owners.csv", "--key", "lot", "--keep-mine")
must("van", "sync", depot.address)
end(1, f"REFUSED: {done.stderr}After --keep-mine:\n{must('depot', 'conflicts')}")
