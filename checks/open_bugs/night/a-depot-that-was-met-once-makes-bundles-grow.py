#!/usr/bin/env python3
# A depot is cloned from one depot, and makes its rounds with another. Each of its bundles carries all that
# has merged since the clone.
from lib import CONTROL, key, main, noise


def case(site):
    site.found(3)
    first = site.serve("depot-1")
    site.clone("depot-1", "depot-2", role="depot")
    site.serve("depot-2")
    site.clone("depot-1" if CONTROL else "depot-2", "depot-3", role="depot")
    site.stop("depot-2")
    site.save("depot-1", ((key(number), noise(200)) for number in range(3000)))
    for _ in range(2):
        site.on("depot-3", "sync", first)
        site.on("depot-3", "integrate")

    commits = site.ask("depot-3", "bundle", "create", f"{site.dir}/out", "--commits")["commits"]
    return commits == 0, f"expected no commits in a bundle just after a sync; it has {commits}"


main(case)
