#!/bin/bash
# An app saves values of mixed sizes on depot d. Depot e syncs with it over a round trip of 400 ms.
# Right: no `sync` exits with 11, since d lacks nothing.
# race: a small commit must overtake its large parent just as the sync ends
# seconds: 200
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'kill $(jobs -p) 2>/dev/null; wait; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
"$LARCH" init d --name d >/dev/null 2>&1 || exit 99
"$LARCH" -C d --json serve --listen 127.0.0.1:0 >events 2>/dev/null &
until direct=$(grep -om1 '"address":"[^"]*' events); do sleep .1; done
direct=${direct##*\"}
{ "$LARCH" -C d invite e --role depot >invite && "$LARCH" clone "$direct" e --invite invite; } >/dev/null 2>&1 || exit 99
"$PYTHON" - "${direct##*:}" >slow <<'PY' &
import asyncio, sys
async def delay(source, sink):
    later = asyncio.get_running_loop().call_later
    while data := await source.read(65536):
        later(0.2, sink.write, data)
    later(0.3, sink.close)
async def relay(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[1]))
    await asyncio.gather(delay(reader, far_writer), delay(far_reader, writer), return_exceptions=True)
async def main():
    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    print(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", flush=True)
    await server.serve_forever()
asyncio.run(main())
PY
until [ -s slow ]; do sleep .1; done
while ((SECONDS < 60)); do
    touch busy
    while [ -e busy ] && sleep .2; do
        head -c $((RANDOM % 4 ? 4 : 50000)) /dev/urandom | base64 >value
        "$LARCH" -C d put k --file value && "$LARCH" -C d integrate
    done >/dev/null 2>&1 &
    app=$!
    sleep 1
    timeout 60 "$LARCH" -C e sync "$(cat slow)" >/dev/null 2>said
    code=$?
    rm busy; wait $app
    [ $code != 11 ] || { cat said; exit 1; }
    { "$LARCH" -C e sync "$direct"; "$LARCH" -C e integrate; } >/dev/null 2>&1
done
