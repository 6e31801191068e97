# shellcheck shell=sh disable=SC2154
# Shared by these cases. Needs JAVA_HOME (a JDK 25), curl, and five ports from FIRST_PORT.
set -u
fw=$(readlink -f "${1:?usage: run.sh FLEETWARM_LAUNCHER}")
"$fw" --help >/dev/null || exit 2
home=${fw%/*}
[ ! -f "$home/pom.xml" ] || home=$home/target/fleetwarm
work=$(mktemp -d) pids='' cache='' port=${FIRST_PORT:-24600}
trap 'kill -9 $pids 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
trap 'exit 2' HUP INT TERM
"$fw" keygen "$work/key" >/dev/null 2>&1 || exit 2

start_nodes() {
  for i in $(seq "$1"); do cache=${cache:+$cache,}127.0.0.1:$((port + i)); done
  for i in $(seq "$1"); do
    FLEETWARM_JAVA_OPTS="-Djava.io.tmpdir=$work ${FLEETWARM_JAVA_OPTS-}" ${NODE_CORES:+taskset -c $NODE_CORES} "$home/fleetwarm" node \
      --listen "127.0.0.1:$((port + i))" --advertise "127.0.0.1:$((port + i))" --peers "$cache" \
      --data "$work/data$i" --key-file "$work/key" >"$work/node$i.log" 2>&1 &
    pids="$pids $!"
  done
  for i in $(seq "$1"); do
    tries=0
    until curl -sf --noproxy '*' "http://127.0.0.1:$((port + i))/ready" >/dev/null; do
      [ $((tries += 1)) -lt 300 ] || exit 2
      sleep 0.2
    done
  done
}

# The program exits with 0 if the product is right, and 10 if it is wrong.
run_case() {
  source=$1
  shift
  ${CLIENT_CORES:+taskset -c $CLIENT_CORES} "${JAVA_HOME:?}/bin/java" -Xms3g -Xmx3g -XX:+UseG1GC -XX:-UsePerfData -Dpids="$pids" \
    -cp "$home/lib/instance.jar" "$source" "$work/key" "$cache" "$@" &
  pids="$pids $!"
  wait $!
  status=$?
  grep -h 'OutOfMemory\|stopping' "$work"/node*.log
  case $status in
  0) echo right && exit 0 ;;
  10) echo BUG && exit 1 ;;
  *) echo "the case could not run" && exit 2 ;;
  esac
}
