#!/usr/bin/env python3
# seconds: 900
"""A file is imported and its edit is corrected. After 11,000 other files, a new device imports it again.

Right: the device refuses it, as a van does.
Larch: the device was not told of that file, so it undoes the correction.

With CONTROL=1 there are only 1,000 other files.
"""

import json

from checks.open_bugs.lib import CONTROL, Server, end, must, run

IN_BULK, SINGLY, PER_COMMIT = 0 if CONTROL else 10_000, 1000, 50
STAMP_DIGITS = str.maketrans("0123456789abcdef", "bcdfghjkmnpqrstv")


def of_its_own_export(row: str, number: int) -> str:
    """Exports of one version differ in these four digits of their stamps. That saves making them."""
    stamp = json.loads(row)["larch_base"]
    return row.replace(stamp, stamp[:13] + f"{number:04x}".translate(STAMP_DIGITS) + stamp[17:])


def export(prefix: str) -> list[str]:
    return must("depot", "export", "--prefix", prefix).replace('"old"', '"edit"').splitlines()


def save(rows: list[str]) -> None:
    must("depot", "import", "-", stdin="\n".join(rows))
    must("depot", "commit")


keys = ["lot/first", *(f"lot/bulk/{at}" for at in range(IN_BULK)), *(f"lot/one/{at}" for at in range(SINGLY))]
must("depot", "init")
save([json.dumps({"key": key, "value": "old"}) for key in keys])
first, single = export("lot/first"), export("lot/one/")
bulk = [of_its_own_export(row, at) for at, row in enumerate(export("lot/bulk/"))]
save(first)
must("depot", "put", "lot/first", "old")
must("depot", "commit")
for start in range(0, IN_BULK, PER_COMMIT):
    save(bulk[start : start + PER_COMMIT])
for row in single:
    save([row])
must("depot", "integrate")
depot = Server("depot")
invitation = must("depot", "invite", "tablet")
must("tablet", "clone", depot.address, "--invite", "-", "--only", "lot/", stdin=invitation)
done = run("tablet", "import", "-", stdin=first[0])
if "was saved before" in done.stderr:
    end(0, "right: the file is refused")
value = must("tablet", "get", "lot/first")
end(
    1 if value == "edit" else 99,
    f"the import gave {done.returncode}, and the value is {value}. {done.stderr}",
)
