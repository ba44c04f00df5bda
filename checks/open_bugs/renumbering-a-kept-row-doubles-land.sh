#!/bin/bash
# Other work splits lot 7, whose row stays since an editor has the file open. The crew then renumbers that row.
# Right: a conflict or a refusal, and not the old lot on top of its pieces. CONTROL=1 changes its owner instead.
set -u
LARCH=$(realpath "$LARCH"); export LARCH; work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 400 out)"; exit 99; }; }

must "$LARCH" init d --name d
for n in 5 6 7 8; do
    must "$LARCH" -C d put $n '{"type":"Feature","properties":{"lot":"'$n'","owner":"Ann"},"geometry":{"type":"Polygon","coordinates":[[['$n',0],['$n'.5,0],['$n',1],['$n',0]]]}}'
done
must "$LARCH" -C d checkout work.gpkg --key lot
for piece in 7E 7W; do "$LARCH" -C d get 7 | sed "s/\"7\"/\"$piece\"/"; echo; done | grep . >pieces.geojsonl
must "${PYTHON:-python3}" - <<'END'
import os, sqlite3, subprocess
def larch(*words): return subprocess.run([os.environ["LARCH"], "-C", "d", *words])
editor = sqlite3.connect("work.gpkg", isolation_level=None)
for name in "IsEmpty MinX MaxX MinY MaxY".split(): editor.create_function("ST_" + name, 1, lambda _: 0)
editor.execute("select * from work").fetchall()
larch("supersede", "7", "--with", "pieces.geojsonl", "--key", "lot").check_returncode()
larch("checkin", "work.gpkg").check_returncode()
editor.execute(f"update work set {'owner' if os.environ.get('CONTROL') else 'lot'} = '70' where lot = '7'")
editor.close()
larch("checkin", "work.gpkg")
END
conflicts=$("$LARCH" -C d --json conflicts | grep -c '"key"')
echo "the keys are $("$LARCH" -C d scan --keys 2>/dev/null | grep -v lineage | xargs), with $conflicts conflicts"
"$LARCH" -C d verify
! "$LARCH" -C d get 70 >/dev/null 2>&1 || [ "$conflicts" != 0 ]
