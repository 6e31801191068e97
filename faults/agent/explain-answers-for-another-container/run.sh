#!/bin/sh
# Containers that share /tmp and a process id take each other's socket, so "explain --pid" answers for the wrong service.
. "$(dirname "$0")/../../lib/common.sh"
unshare -rpf --mount-proc true || broken "no namespaces"
echo 'public class Idle { public static void main(String[] a) throws Exception { System.in.read(); } }' >Idle.java
compile classes Idle.java

# A container: NAME WORDS LAUNCHER OPTION... It asks its own service until that says WORDS, and once more when told to.
cat >container <<'END'
name=$1 words=$2 launcher=$3
shift 3
mkfifo "$name.input"
"$launcher" java "$@" -cp classes Idle <"$name.input" >"$name.log" 2>&1 &
service=$!
exec 3>"$name.input"
echo $service >"$name.pid"
until sleep 1 && "$launcher" explain --pid $service >"$name.answer" 2>&1 &&
  grep -q "$words" "$name.answer"; do kill -0 $service || exit; done
: >"$name.up"
until [ -e again ]; do sleep 0.1; done
"$launcher" explain --pid $service >"$name.last" 2>&1
: >"$name.asked"
until [ -e over ]; do sleep 0.1; done
exec 3>&-
wait
END

await_file() {
  tries=0
  until [ -e "$1" ]; do
    [ $((tries += 1)) -lt 1200 ] || broken "no $1: $(cat ./*.answer ./*.log)"
    sleep 0.1
  done
}

# start NAME WORDS OPTION...
start() {
  name=$1 words=$2
  shift 2
  unshare -rpf --kill-child --mount-proc sh container "$name" "$words" "$launcher" "$@" -- $jvm &
  containers="${containers-} $!"
  await_file "$name.up"
}

start instance .
start seeder 'This seeder' --seed
cmp -s instance.pid seeder.pid || broken "the two have different process ids"
! grep -q 'This seeder' instance.answer || broken "an instance answers like a seeder: $(cat instance.answer)"
: >again
await_file instance.asked
await_file seeder.asked
: >over
# shellcheck disable=SC2086
wait $containers

echo "expected: each container hears its own service"
echo "got, in the instance's: $(head -1 instance.last)"
echo "got, in the seeder's:   $(head -1 seeder.last)"
grep -q 'This seeder' seeder.last && ! grep -q -e 'This seeder' -e 'cannot ask' instance.last
