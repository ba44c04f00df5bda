#!/usr/bin/env python3
# A crew corrects one record, then renumbers all: it imports the new keys, and deletes the old. It never
# commits. CONTROL=1 leaves out the correction.
# race: it runs real processes against the clock
from lib import CONTROL, Server, contents, end, must, rows, run, save

must("depot", "init")
save("depot", {f"old/{n:04}": f"lot {n}" for n in range(2000)})
depot = Server("depot")
depot.clone("van")
if not CONTROL:
    must("van", "put", "old/0007", "lot 7, corrected")
old = contents("van")
save("van", {key.replace("old", "new"): value for key, value in old.items()})
save("van", dict.fromkeys(old))
run("van", "sync", depot.address)
said = must("depot", "reject", rows("depot", "held")[0]["commit"])
count = len(contents("depot"))
end(int(count != 2000), f"mainline has {count} keys for 2000 records. It said: {said}")
