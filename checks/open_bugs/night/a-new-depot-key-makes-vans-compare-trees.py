#!/usr/bin/env python3
# Once the depot that signed a van's mainline is retired (or, with REKEY=1, takes a new key), the van no
# longer says which mainline it has. The depot then does not rebuild it, and the van compares trees at many
# times a delta's bytes.
# race: it runs real processes against the clock
import json
import os
import random

from lib import CONTROL, key, main

KEYS = 100_000


def record(number, area):
    return json.dumps({"id": number, "outline": f"{random.Random(number).getrandbits(600):x}", "area": area})


def case(site):
    site.found()
    site.save("depot-1", ((key(number), record(number, 100)) for number in range(KEYS)))
    site.on("depot-1", "integrate")
    depot = site.serve("depot-1")
    for name in ("van-1", "early", "late"):
        site.clone("depot-1", name)
    edited = random.sample(range(KEYS), 5000)
    site.save("van-1", ((key(number), record(number, random.randrange(10_000))) for number in edited))
    site.on("van-1", "sync", depot)

    if os.environ.get("REKEY"):
        # This stands in for a depot that has dropped the van's mainline by age or by size. It still has the steps.  # noqa: E501
        site.on("depot-1", "settings", "--version-days", 0)
        site.on("depot-1", "gc")
        early = site.ask("early", "sync", depot)
        site.stop("depot-1")
        if not CONTROL:
            site.on("depot-1", "rekey")
        depot = site.serve("depot-1")
    else:
        site.clone("depot-1", "depot-2", role="depot")
        site.stop("depot-1")
        depot = site.serve("depot-2")
        site.on("depot-1", "sync", depot)
        early = site.ask("early", "sync", depot)
        # The step that was built for the first van must not serve the second.
        site.clone("depot-2", "depot-3", role="depot")
        site.stop("depot-2")
        depot = site.serve("depot-3")
        if not CONTROL:
            site.on("depot-3", "revoke", "depot-1")

    late = site.ask("late", "sync", depot)
    print(*(line for line in site.on("late", "status").splitlines() if "trees" in line))
    before, after = (row["sent"] + row["received"] for row in (early, late))
    is_level = site.root("late") == site.root("early")
    return (
        is_level and after < 2 * before,
        f"expected 5,000 edits to cost about {before:,} bytes, as they did just before; they cost {after:,}",
    )


main(case)
