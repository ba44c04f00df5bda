"""A trigger in a working copy runs in the server at a check-in, with no deadline, even after the client has gone."""
import json, os
from lib import *


def scene(fleet):
    import sqlite3, time
    feature = lambda owner: json.dumps({"type": "Feature", "geometry": {"type": "Point", "coordinates": [1, 2]}, "properties": {"lot": "1", "owner": owner}})
    depot, path = fleet.found({"1": feature("Ines")}).serve(), os.path.join(fleet.dir, "copy.gpkg")
    depot.run("checkout", path, "--key", "lot")
    depot.save({"1": feature("Omar")})
    file = sqlite3.connect(path)
    count = f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n {'LIMIT 9' if CONTROL else ''}) SELECT count(*) FROM n"
    for (table,) in file.execute("SELECT name FROM sqlite_master WHERE type = 'table' AND (name LIKE 'larch%' OR name LIKE 'gpkg%')").fetchall():
        for event in "INSERT", "UPDATE", "DELETE":
            file.execute(f"CREATE TRIGGER own_{table}_{event} AFTER {event} ON {table} BEGIN SELECT ({count}); END")
    file.commit()
    file.close()

    def status(*args, **query):
        try:
            return depot.http(*args, wait=4, **query)[0]
        except TimeoutError:
            return None

    ticks = lambda: sum(map(int, open(f"/proc/{depot.server.pid}/stat").read().split()[13:15]))
    checkin, put = status("POST", "checkin", open(path, "rb").read()), status("PUT", "value", "x", key="other")
    before = ticks()
    time.sleep(2)
    spent = ticks() - before
    return bool(checkin) and put == 200 and spent < 50, f"check-in {checkin}, another client's put {put}, then {spent} ticks in 2 s"


main(scene)
