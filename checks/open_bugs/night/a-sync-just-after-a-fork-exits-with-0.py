#!/usr/bin/env python3
# A restored depot lacks another crew's commit. For the first minute on its mainline, a van that only reads
# gets nothing from a sync, which exits with 0. CONTROL=1 syncs two minutes later.
# race: it runs real processes against the clock
from lib import CONTROL, LARCH, main


def case(site):
    site.found(3)
    depot = site.serve("depot-1")
    for name in ("reader", "lost", "other"):
        site.clone("depot-1", name)
    site.on("depot-1", "backup", f"{site.dir}/restored")
    site.on("lost", "put", "monday", "work")
    for name in ("lost", "reader"):
        site.on(name, "sync", depot)
    site.stop("depot-1")
    depot = site.serve("restored")
    site.on("other", "put", "tuesday", "work")
    site.on("other", "sync", depot)

    clock = ["-m", "--exclude-monotonic", "-f", "+2m" if CONTROL else "+0"]
    code = site.attempt(*clock, LARCH, "-C", "reader", "sync", depot, program="faketime").returncode
    value = site.get("reader", "tuesday")
    return code == 11 or value == "work", f"expected exit code 11 or the new value; got {code} and {value}"


main(case)
