#!/usr/bin/env python3
"""L2396. In Larch 0.4, two vans split lots d and e, and each numbered a piece 21. After the upgrade a van
resolves 21.
Right: the losing lot comes back, or Larch refuses.
Larch: half of lot e is under no key, with no conflict or note.
With CONTROL=1 the depot resolves it."""

import shutil
from pathlib import Path

from checks.open_bugs.lib import CONTROL, Server, end, must, run

shutil.copytree(Path(__file__).parents[2] / "crates/larchdb/tests/fixtures/splits-under-0.4/depot", "depot")
must("depot", "members", "--confirm")
Server("depot").clone("office")
replica = "depot" if CONTROL else "office"
is_refused = run(replica, "resolve", "21", "--author", "van").returncode != 0
is_back = run(replica, "get", "e").returncode == 0
end(int(not (is_refused or is_back)), f"refused: {is_refused}; the losing lot is back: {is_back}")
