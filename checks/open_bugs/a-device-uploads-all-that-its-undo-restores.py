#!/usr/bin/env python3
"""A device deletes 900 records of 4 KB by mistake, commits, and undoes that. Then it syncs.

Nothing has changed, and the depot has every value, so few bytes should move (P25, P558).
CONTROL=1: a van does the same.
"""

import json
import os

from checks.open_bugs.lib import CONTROL, Server, end, must

must("depot", "init", "--name", "depot")
rows = (json.dumps({"key": f"lot/{n}", "value": os.urandom(2000).hex()}) + "\n" for n in range(900))
must("depot", "import", "-", "--format", "jsonl", stdin="".join(rows))
depot = Server("depot")
only = [] if CONTROL else ["--only", "lot/"]
must("crew", "clone", depot.address, "--invite", "-", *only, stdin=must("depot", "invite", "crew"))
wipe = "".join(json.dumps({"key": f"lot/{n}", "delete": True}) + "\n" for n in range(900))
must("crew", "import", "-", "--format", "jsonl", stdin=wipe)
must("crew", "commit")
must("crew", "undo")
sent = json.loads(must("crew", "--json", "sync", depot.address).splitlines()[-1])["sent"]
end(int(sent > 200_000), f"the deletion and its undo cost {sent:,} bytes")
