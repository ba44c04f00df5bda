#!/bin/bash
# A sector of a van's log is lost in a sync. After salvage the crew deletes a local branch. Right: it stays deleted.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1 leaves the damage out. Needs python3.
# race: it depends on which sector of the log holds the mainline
set -u
: "${LARCH:?set LARCH to the larch program}"; export RAYON_NUM_THREADS=4
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at prog
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
trap 'exit 99' TERM
l() { local replica=$1; shift; timeout 100 "${prog[$replica]:-$LARCH}" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() {
    local replica=$1; shift; : >"$replica.events"
    "${prog[$replica]:-$LARCH}" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$replica.events" 2>>"$replica.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$replica.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$replica.events")
    [ -n "${at[$replica]}" ] || { cat "$replica.log"; echo "could not serve $replica"; exit 99; }
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { local depot=$1 dir=$2; shift 2; l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "${prog[$dir]:-$LARCH}" clone "${at[$depot]}" "$dir" --invite invitation; }
newest() { realpath "$(ls -d "$1"/segments/*[02468] | tail -1)"; }
# Runs a command while reads of one file fail with EIO. No stored byte is harmed.
eio() { local file=$1; shift; strace -f -qq -o trace -P "$file" -e trace=pread64,preadv2 -e inject=pread64,preadv2:error=EIO "$LARCH" "$@"; }
end() { python3 -c "import sys; print(len(open(sys.argv[1], 'rb').read().rstrip(b'\0')))" "$(newest v)"; }
for n in 0 1; do
    mkdir $n; cd $n; must "$LARCH" init d --name d; must l d put lot orchard; serve d; join d v; must l v gc; must l v tag pad
    must l d put lot field; must l d put shed red; must l d integrate
    from=$(end); must l v sync "${at[d]}"; for i in 1 2 3 4 5; do must l v tag pad$i; done
    must l v branch draft; must l v -b draft put idea x
    [ -n "${CONTROL:-}" ] || dd if=/dev/zero of="$(newest v)" bs=512 seek=$((from / 512 + n)) count=1 conv=notrunc status=none
    must l v salvage; must l d put later 1; must l d put shed blue; must l d integrate
    for when in offline offline synced synced; do
        [ $when = offline ] || { l v sync "${at[d]}" >/dev/null; echo "sync: $?"; }
        l v branch | grep -q draft && l v branch -d draft >/dev/null 2>&1
        l v branch | grep -q draft && { echo "sector $n, $when: draft is back"; bad=1; }
    done; stop d; cd ..
done
[ -z "${bad:-}" ] || { echo "FAIL: the branch cannot be deleted"; exit 1; }; echo ok
