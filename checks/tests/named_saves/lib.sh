# A served depot `d`, and saves of many keys.
. "$(dirname "$0")/../../harness/replicas.sh"
save() { # Saves each KEY=VALUE on the replica $1, and deletes each bare KEY.
    printf '%s\n' "${@:2}" | sed -E 's/^[^=]*$/{"key":"&","delete":true}/; s/(.*)=(.*)/{"key":"\1","value":"\2"}/' >rows.jsonl
    must l "$1" import rows.jsonl --overwrite
}
found() { must "$LARCH" init d --name d; [ $# = 0 ] || save d "$@"; must l d integrate; serve d; }
meet() { # A sync may have to wait, with exit code 11. Any other failure would leave the story untold.
    l "$1" sync "${at[${2:-d}]}"
    case $? in 0) ;; 11) return 11 ;; *) echo "$1 could not sync" >&2; exit 99 ;; esac
}
held() { l "${1:-d}" --json held | sed -E 's/^\{"commit":"([^"]*)".*/\1/'; }
shows() { [ "$(l "$1" get "$2" main)" = "$3" ] || { echo "$2 is $(l "$1" get "$2" main 2>&1) on $1, and not $3"; exit 1; }; }
has_no_conflict() { [ -z "$(l "$1" --json conflicts main)" ] || { echo "$1 has a conflict"; exit 1; }; }
