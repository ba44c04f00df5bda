#!/usr/bin/env python3
# Two vans sync with their depot every night, at different moments, and the later one is given a joined step.
# Once they have collected they share no mainline, so a round between them answers a gap of two edits with all
# of the data.
# race: it runs real processes against the clock
import os
import random
import time

from lib import CONTROL, LARCH, key, main

KEYS = 200_000  # Over 64 MiB, beyond which a van keeps few earlier mainlines.


def case(site):
    site.found(KEYS, 700)
    depot = site.serve("depot-1")
    for name in ("crew", "early", "late"):
        site.clone("depot-1", name)

    def on(name, night, *words):
        """The vans' clocks go on by a day for each night."""
        return site.run(
            "-m", "--exclude-monotonic", "-f", f"+{night}d", LARCH, "-C", name, *words, program="faketime"
        )

    def commit(rows):
        site.save("crew", rows)
        site.on("crew", "sync", depot)

    for number in range(3):
        commit([(f"note/0/{number}", "one edit")])
    for night in (1, 2, 3):
        commit((f"{key(number)}/visit-{night}", "seen") for number in random.sample(range(KEYS), 2000))
        for number in range(3):
            commit([(f"note/{night}/{number}", "one edit")])
            if number == 0:
                on("early", night, "sync", depot)
                if CONTROL:
                    on("late", night, "sync", depot)
        time.sleep(1.5)
        on("late", night, "sync", depot)
        for name in ("early", "late"):
            on(name, night, "gc")

    out, back = f"{site.dir}/out", f"{site.dir}/back"
    on("early", 3, "bundle", "create", out)
    on("late", 3, "bundle", "apply", out)
    print(on("late", 3, "bundle", "create", back, "--reply-to", out))
    size = os.path.getsize(back)
    return (
        size < 1_000_000,
        f"expected the reply to a van that is two edits behind to take some kilobytes; it took {size:,} bytes",  # noqa: E501
    )


main(case)
