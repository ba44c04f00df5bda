"""Shell scripts that make Larch write in every way that it can."""
# ruff: noqa: E501

PRELUDE = r"""
set -eu
pids=; trap 'for pid in $pids; do kill $pid 2>/dev/null || :; done; wait' EXIT
l() { "$LARCH" "$@" >/dev/null; }
rows() { awk -v n=$1 -v s=$2 'BEGIN { srand(s); for (i = 1; i <= n; i++)
    printf "{\"key\":\"lot/%06d\",\"value\":\"%.15f %.15f\"}\n", i, rand(), rand() }' >rows.jsonl; }
serve() { # The replica, and options. Sets $address, $url and $pid.
    dir=$1; shift; "$LARCH" -C $dir --json serve --listen 127.0.0.1:0 --http 127.0.0.1:0 "$@" >$dir.events & pid=$!; pids="$pids $pid"
    for _ in $(seq 400); do grep -qs '"listening"' $dir.events && grep -q 'http://' $dir.events && break; sleep 0.05; done
    address=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' $dir.events); url=$(grep -o 'http://127.0.0.1:[0-9]*' $dir.events); }
stop() { kill $1; wait $1 || :; }
join() { "$LARCH" -C d invite $1 >invitation; name=$1; shift; l clone $address $name --invite invitation "$@"; }
spoil() { printf XXXXXXXX | dd of=$1 bs=1 seek=$2 conv=notrunc,fsync status=none; }
"""
SCENES = {
    "local": """
        l init new/folder/e --recovery-key e.key; l init d; l -C d put a 1; l -C d delete a; l -C d undo
        rows 200000 1; l -C d import rows.jsonl; l -C d commit -m one; l -C d integrate; l -C d tag one; l -C d branch side
        l -C d -b side put b 2; l -C d merge side; l -C d settings --version-days 0 --change-days 0 --link-rate 1mbit
        l -C d pause; l -C d resume; l -C d token; l -C d token --rotate; l -C d invite van-1; l -C d rekey
        l -C d recovery create other.key --replace; l -C d bundle create whole.bundle; l -C d backup backups/one
        l -C d tag -d one; l -C d branch -d side; rows 150000 2; l -C d import rows.jsonl; l -C d gc; l -C d verify
        for n in $(seq 8); do head -c 700000 /dev/urandom | l -C d put large/$n --file -; done; l -C d gc""",
    "export": "l init d; l -C d put a 1; l -C d export -o all.jsonl",
    "salvage": """
        l init d; for n in 1 2 3 4; do l -C d put k$n v; done; rm d/head; l -C d salvage
        log=$(ls d/segments/* | tail -1); spoil $log $(grep -abo k2k3 $log | head -1 | cut -d: -f1); l -C d salvage; l -C d put a 1""",
    "fleet": """
        l init d; rows 200000 1; l -C d import rows.jsonl; l -C d integrate; l -C d bundle create whole.bundle; serve d; depot=$pid
        join v1; join v2 --seed d; join v3 --seed whole.bundle; token=$("$LARCH" -C d token)
        for n in 1 2 3; do curl -fsS --noproxy '*' --oauth2-bearer $token -X PUT -d $n "$url/v1/value?key=http/$n" >/dev/null; done
        l -C v1 put a 1; l -C v1 sync $address; rows 60000 2; l -C v2 import rows.jsonl; l -C v2 sync $address
        l -C v3 put b 2; l -C v3 bundle create up.bundle; l -C d bundle apply up.bundle
        l -C d bundle create down.bundle --reply-to up.bundle; l -C v3 bundle apply down.bundle
        spoil $(ls -S v3/segments/*[13579] | head -1) 1000000; l -C v3 verify --repair-from $address
        "$LARCH" -C d invite v1 --rekey >invitation; l -C v1 rekey $address --invite invitation
        serve v1 --peer $address; l -C v1 put c 3; l -C v1 wait --delivered --timeout 60; l -C v1 wait --current --timeout 60
        l -C d revoke v3; stop $pid; stop $depot; l -C d gc; l -C v1 gc""",
    "writers": """
        l init d; l -C d settings --change-days 0; writers=
        for w in 1 2 3 4 5; do (for n in $(seq 60); do head -c 400000 /dev/urandom | l -C d put k$w --file -; done) & writers="$writers $!"; done
        for n in $(seq 60); do l -C d gc; done; for writer in $writers; do wait $writer; done""",
    "made-folder": "mkdir d b; l init d --recovery-key ../key; l -C d put a 1; l -C d backup b",
    "restore": "l init d; l -C d put a 1; l -C d backup b; mv d d.old; cp -a b d; l -C d put b 2",
    "copied-seed": """
        l init d; rows 200000 1; l -C d import rows.jsonl; l -C d integrate; l -C d backup b; cp -a b seed; serve d; join v --seed seed""",
    "upgrade": """
        "$OLD_LARCH" init d >/dev/null; rows 50000 1; "$OLD_LARCH" -C d import rows.jsonl >/dev/null
        "$OLD_LARCH" -C d integrate >/dev/null; l -C d status; l -C d put a 1; l -C d gc""",
}
