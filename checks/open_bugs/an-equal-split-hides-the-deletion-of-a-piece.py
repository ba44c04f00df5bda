#!/usr/bin/env python3
"""L2220. Two crews make the very same split, and one of them deletes a piece before it commits.

Right: the piece is gone, or is in conflict. CONTROL=1 commits before the deletion.
"""

from checks.open_bugs.lib import CONTROL, end, must

PIECES = "--with", "-", "--format", "csv", "--key", "lot"

must("depot", "init", "--name", "depot")
must("depot", "put", "7", "orchard")
must("depot", "branch", "other", "main")
for branch in ("main", "other"):
    must("depot", "-b", branch, "supersede", "7", *PIECES, stdin="lot\n7E\n7W\n")
if CONTROL:
    must("depot", "-b", "other", "commit")
must("depot", "-b", "other", "delete", "7E")
must("depot", "merge", "other")
is_there = "7E" in must("depot", "scan", "--keys").splitlines()
end(int(is_there and "7E" not in must("depot", "conflicts")), f"the deleted piece is there: {is_there}")
