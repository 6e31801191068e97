# shellcheck shell=sh disable=SC2034
# Shared by the cases. Source it from a run.sh whose first argument is the fleetwarm launcher.
# It needs JAVA_HOME (a JDK 25), leaves the shell in a scratch folder, and starts a one-node cache.
set -u
here=$(cd "$(dirname "$0")" && pwd)
launcher=$(cd "$(dirname "${1:?usage: run.sh FLEETWARM_LAUNCHER}")" && pwd)/$(basename "$1")
bin=${JAVA_HOME:?name a JDK 25 in JAVA_HOME}/bin
work=$(mktemp -d) node='' wrong=0
trap '[ -z "$node" ] || { end_children TERM "$node"; wait "$node"; } 2>/dev/null; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
trap 'exit 2' HUP INT TERM
cd "$work" || exit 2
: >report
: >node.log

broken() {
  echo "the case could not run: $*"
  exit 2
}

# end_children SIGNAL ID...: spares each id that is no longer a child's, since ids are soon used again.
end_children() {
  signal=$1
  shift
  for child; do
    if grep -qs "^PPid:.$$\$" "/proc/$child/status"; then kill -s "$signal" "$child" 2>/dev/null; fi
  done
}

export FLEETWARM_KEY_FILE="$work/key" FLEETWARM_CACHE
for try in 0 1 2 3 4; do
  port=$((${FIRST_PORT:-18700} + ($$ + 37 * try) % 190))
  "$launcher" cluster --nodes 1 --port "$port" --data "data$try" >node.log 2>&1 &
  node=$!
  until grep -qw ready node.log || ! kill -0 "$node" 2>/dev/null; do sleep 0.1; done
  if grep -qw ready node.log; then break; fi
  node=''
done
[ -n "$node" ] || broken "$(cat node.log)"
FLEETWARM_CACHE=127.0.0.1:$port

# compile FOLDER SOURCE...
compile() { "$bin/javac" -nowarn -d "$@" 2>javac.log || broken "$(cat javac.log)"; }

# The rest take java's arguments. Each JVM has the same collector and heap, unless they say otherwise.
jvm='-XX:+UseG1GC -Xmx512m -XX:-CreateCoredumpOnCrash'

# A seeder saves all that is hot when it exits.
seed() {
  "$launcher" java --seed --name case --stats seeder.json -- $jvm "$@" </dev/null >seeder.out 2>&1 ||
    broken "the seeder failed: $(cat seeder.out)"
}

# These leave standard output and the exit status in the files "expected" and "got".
plain() {
  timeout "${LIMIT:-60}" "$bin/java" $jvm "$@" </dev/null >expected 2>expected.err
  echo "exit $?" >>expected
}

# instance METHOD ARGUMENT...: its input ends once HotSpot's own log shows cached code for METHOD,
# or after 6 s. With "-" for METHOD, that is after 2 s.
instance() {
  method=$1
  shift
  : >installs.log
  await_code | timeout "${LIMIT:-60}" "$launcher" java --stats instance.json -- $jvm \
    -Xlog:nmethod+install:file=installs.log:none:filecount=0 "$@" >got 2>got.err
  echo "exit $?" >>got
  if [ "$method" = - ]; then return; fi
  if has_code; then echo "$method had cached code"; else echo "$method had no cached code"; fi
}

has_code() { grep -F ") $method(" installs.log | grep -q 'entry point'; }

await_code() {
  if [ "$method" = - ]; then
    sleep 2
    return
  fi
  waited=0
  until has_code || [ $((waited += 1)) -gt 60 ]; do sleep 0.1; done
  sleep 0.2
}

# compare TITLE
compare() {
  cmp -s expected got || wrong=1
  {
    echo "== $1"
    sed 's/^/expected: /' expected
    sed 's/^/got:      /' got
  } >>report
}

finish() {
  cat report
  exit "$wrong"
}

# Waits until two nodes of three give packs and save nothing, as after one of them has restarted.
await_unconfirmed_pair() {
  tries=0
  until [ "$("$launcher" status 2>&1 | grep -c 'serving, .*unconfirmed')" = 2 ]; do
    [ $((tries += 1)) -lt 120 ] || broken "the two nodes do not serve"
    sleep 0.5
  done
}
