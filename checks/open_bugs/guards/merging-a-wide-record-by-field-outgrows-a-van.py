#!/usr/bin/env python3
# Merging by field takes hundreds of bytes for each member of a JSON object, edited or not. So one record of
# half of the largest size, with many small members, takes more than a van's memory. With CONTROL=1 the fleet
# does not merge by field.
# race: it runs real processes against the clock
import lib
from lib import CONTROL, LOTS, VAN_MIB, main

lib.CAP_MIB = 1500


def record(f, edited):
    return f.write(
        "record.json", "{" + ",".join(f'"{at:x}":{int(at == edited)}' for at in range(2_800_000)) + "}"
    )


def case(f):
    f.found(LOTS)
    f("depot", "settings", "--merge-fields", "false" if CONTROL else "true", show=False)
    f("depot", "put", "heights", "--file", record(f, None))
    f.join("van")
    f.stop("depot")
    f("van", "branch", "trial")
    f("van", "put", "heights", "--file", record(f, 1))
    f("van", "-b", "trial", "put", "heights", "--file", record(f, 2))
    done = f("van", "merge", "trial", ok=None, timeout=200)
    return (
        done.mib <= VAN_MIB and done.code in (0, 10),
        f"a merge or a conflict within {VAN_MIB} MiB",
        f"{done.mib} MiB, where {lib.CAP_MIB} ends the run, and exit code {done.code} after {done.seconds:.0f} s",  # noqa: E501
    )


main(case)
