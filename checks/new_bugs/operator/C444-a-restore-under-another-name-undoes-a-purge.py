#!/usr/bin/env python3
# A backup is restored beside the old directory, under another name. It finds its original's record of revocations, so
# it serves with no confirmation, but not the record of purges next to that. CONTROL=1 restores under the old name.
from lib import *

must("depot", "init")
must("depot", "attach", "photo", "-", stdin="a face")
depot = Server("depot")
depot.clone("van")
depot.stop()
must("depot", "backup", "nightly")
must("depot", "attachment", "photo", "--purge")

shutil.rmtree("depot")
place = "depot" if CONTROL else "depot-restored"
copy("nightly", place)
read = run("van", "attachment", "photo", "--from", Server(place).address)
end(int(read.stdout == "a face"), f"expected the photo to stay purged; the van got {read.returncode}: {read.said}")
