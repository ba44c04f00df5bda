#!/usr/bin/env python3
"""An export shows a sale, which the office then reverts. The file changes another field of that lot.

Right: the lot ends the same way whether the van syncs before the import or after it, or there is a conflict.
Larch: if the van syncs first, the sale goes. If not, the import is a later write of the whole record, and
keeps it.

With CONTROL=1 the fleet merges by field.
"""

from pathlib import Path

from checks.open_bugs.lib import CONTROL, Server, end, must

must("depot", "init")
must("depot", "settings", "--merge-fields", "true" if CONTROL else "false")
depot = Server("depot")
owners = []
for lot, syncs_first in [("7", True), ("8", False)]:
    for owner in ("Ines", "Buyer"):
        must("depot", "put", lot, f'{{"lot":"{lot}","owner":"{owner}","use":"wood"}}')
        must("depot", "commit")
        must("depot", "integrate")
    sale = must("depot", "--json", "history", lot).partition('"commit":"')[2].partition('"')[0]
    depot.clone(van := f"van-{lot}")
    table = must(van, "export", "--format", "csv", "--prefix", lot)
    Path("lots.csv").write_text(table.replace("wood", "orchard"))
    must("depot", "revert", sale)
    if syncs_first:
        must(van, "sync", depot.address)
    must(van, "import", "lots.csv", "--key", "lot")
    must(van, "sync", depot.address)
    owners.append("Buyer" if "Buyer" in must("depot", "get", lot) else "Ines")
end(int(owners[0] != owners[1] and not must("depot", "--json", "conflicts")), f"the owners are {owners}")
