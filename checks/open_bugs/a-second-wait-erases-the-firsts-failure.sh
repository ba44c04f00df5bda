#!/bin/bash
# race: the program must overtake three receipts
# N610. A program saves on a van with a slow link. One wait is paused (Ctrl-Z), and a second runs meanwhile.
# Right: the first wait does not exit with 0 while saves are only on the van. CONTROL=1: no second wait.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at prog
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
trap "exit 99" TERM
l() { local replica=$1; shift; timeout 100 "${prog[$replica]:-$LARCH}" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() { # Serves the replica $1, and notes its address in at[$1].
    local replica=$1 out=${1//\//_}; shift; : >"$out.events"
    "${prog[$replica]:-$LARCH}" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$out.events" 2>>"$out.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$out.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$out.events")
    [ -n "${at[$replica]}" ] || { cat "$out.log"; echo "could not serve $replica"; exit 99; }
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { # The depot $1 admits a replica in the directory $2.
    local depot=$1 dir=$2; shift 2
    l "$depot" invite "${dir##*/}" "$@" >invitation 2>/dev/null; must "${prog[$dir]:-$LARCH}" clone "${at[$depot]}" "$dir" --invite invitation
}
must "$LARCH" init d --name d; must l d put k old; serve d; join d v
"${PYTHON:-python3}" -c '
import asyncio, sys
async def carry(source, target):
    while data := await source.read(16384):
        asyncio.get_running_loop().call_later(0.25, target.write, data)
        await asyncio.sleep(len(data) / 1e6)
async def link(reader, writer):
    far = await asyncio.open_connection(*sys.argv[1].split(":"))
    await asyncio.gather(carry(reader, far[1]), carry(far[0], writer))
async def main():
    server = await asyncio.start_server(link, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()
asyncio.run(main())' "${at[d]}" >port 2>/dev/null & pid[proxy]=$!
until [ -s port ]; do sleep 0.1; done
serve v --peer "127.0.0.1:$(cat port)"
for n in $(seq 400); do l v put "lot/$n" surveyed >/dev/null 2>&1 && echo "$n" >>saved; sleep 0.2; done & pid[crew]=$!
sleep 2
"$LARCH" -C v wait --delivered --timeout 60 & pid[wait]=$!
sleep 1; kill -STOP "${pid[wait]}"
sleep 14
[ -n "${CONTROL:-}" ] || { l v wait --delivered --timeout 2.5; echo "second: $? at $SECONDS"; }
kill -CONT "${pid[wait]}"; wait "${pid[wait]}"; code=$?; unset "pid[wait]"
confirmed=$(wc -l <saved); kill -9 "${pid[v]}"; sleep 1; stop d; must l d integrate
arrived=$(l d scan --keys | grep -c '^lot/')
echo "at $SECONDS the wait exited with $code; $confirmed saves were confirmed, and the depot has $arrived"
[ "$code" != 0 ] || [ "$arrived" -ge "$confirmed" ]
