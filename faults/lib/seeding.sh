# shellcheck shell=sh disable=SC2034,SC2154
# For the cases of await. Source it after common.sh. The processes in $started end with the case.
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT

# seed_batch JAVA_ARGUMENT...: like seed, but its exit with 0 vouches for it.
seed_batch() {
  "$launcher" java --seed --batch --name case --stats seeder.json -- $jvm "$@" </dev/null >seeder.out 2>&1 ||
    broken "the seeder failed: $(cat seeder.out)"
}

# start_seeder NAME OPTION... -- JAVA_ARGUMENT...: leaves its id in $seeder, and its output in NAME.log.
start_seeder() {
  "$launcher" java --seed --name "$@" </dev/null >"$1.log" 2>&1 &
  seeder=$! started="$started $!"
}

# until_file FILE: prints a command that ends with 0 once that file exists.
until_file() { echo "until [ -e $1 ]; do [ -d $work ] || exit 1; sleep 0.1; done"; }

# until_said NAME PATTERN: waits until await says so, while $seeder runs.
until_said() {
  until "$launcher" await --name "$1" --timeout 0s 2>&1 | tee await.out | grep -qE -- "$2"; do
    kill -0 "$seeder" || broken "await never said '$2': $(cat await.out "$1.log")"
    sleep 0.2
  done
}

# gate TITLE STATUS PATTERN OPTION...: await must exit so, and say so.
gate() {
  gate_title=$1 gate_pattern=$3
  echo "await exits with $2" >expected
  shift 3
  "$launcher" await "$@" >await.out 2>&1
  echo "await exits with $?" >got
  grep -qE -- "$gate_pattern" await.out || echo "and does not say '$gate_pattern'" >>got
  compare "$gate_title: $(cat await.out)"
}

# under_load NAME LOAD JAVA_ARGUMENT...: await must pass once the --while command ends, which has started LOAD.
# That prints its answers. It goes on until the verdict, as some servers die if their client does.
under_load() {
  name=$1 load=$2
  shift 2
  rm -f answers enough
  start_seeder "$name" --while "$load >answers & $(until_file enough); echo \$! >load.pid" -- $jvm "$@"
  until [ -s answers ]; do
    kill -0 $seeder || broken "$(cat "$name.log")"
    sleep 0.1
  done
  until_said "$name" 'waits for .*: [1-9][0-9]* entries'
  : >enough
  gate "after its traffic" 0 'is seeded' --name "$name" --timeout 5m
  { kill $seeder "$(cat load.pid)" && wait $seeder; } 2>/dev/null
  started=${started% *}
}
