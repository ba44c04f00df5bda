"""Records with a nameless field, or two names that differ by a space, make an export that cannot come back."""
import json, os
from lib import *


def scene(fleet):
    depot, refused = fleet.found(), []
    for name in ["use"] if CONTROL else ["", "owner "]:
        depot.save({"1": json.dumps({"lot": "1", "owner": "Ines", name: "x"})})
        export = depot.run("export", "--format", "csv").stdout
        done = depot.run("import", "-", "--format", "csv", "--key", "lot", ok=(0, 4), stdin=export)
        refused += [done.stderr] if done.returncode else []
    return not refused, f"refusals: {refused}"


main(scene)
