#!/usr/bin/env python3
# A crew with 20 uncommitted saves attaches a photo and deletes it. It never commits. CONTROL=1 has 2 earlier
# saves.
# race: it runs real processes against the clock
import subprocess

from lib import CONTROL, Server, end, must, save

open("photo", "w").write("PHOTO-WRONG" * 999)  # noqa: SIM115
must("depot", "init")
depot = Server("depot")
depot.clone("van")
save("van", {f"k{n}": "x" for n in range(2 if CONTROL else 20)})
must("van", "attach", "p", "photo")
must("van", "delete", "p")
must("van", "sync", depot.address)
is_sent = subprocess.run(["grep", "-rq", "PHOTO-WRONG", "depot"]).returncode == 0
end(int(is_sent), f"the depot has the photo: {is_sent}")
