#!/usr/bin/env python3
"""Two exports come back while another crew resolves a conflict. CONTROL=1 imports only the first."""

from pathlib import Path

from checks.open_bugs.lib import CONTROL, Server, end, must

must("depot", "init", "--name", "depot")
depot = Server("depot")
for van, use in (("crew", "meadow"), ("clerk", "wood")):
    depot.clone(van)
    must(van, "put", "disputed", use)
must("clerk", "put", "other", "barn")
for van in ("crew", "clerk", "crew"):
    must(van, "sync", depot.address)
for name, old, new in (("first.jsonl", "wood", "pond"), ("second.jsonl", "barn", "shed")):
    must("clerk", "export", "-o", name)
    Path(name).write_text(Path(name).read_text().replace(f'"{old}"', f'"{new}"'))
must("clerk", "import", "first.jsonl")
must("clerk", "commit")
if not CONTROL:
    must("clerk", "import", "second.jsonl", "--keep-newer")
must("crew", "put", "disputed", "orchard", "--resolve")
for van in ("clerk", "crew"):
    must(van, "sync", depot.address)
sides = must("crew", "--json", "conflicts")
end(int('"wood"' in sides), sides)
