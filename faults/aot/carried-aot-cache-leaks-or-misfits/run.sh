#!/bin/sh
# A seeder's AOT cache does not reach an init step, holds a private value, or reaches a service that it does not fit.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/launcher/carried.sh"
cat >Main.java <<'END'
public class Main {
  static final String KEY = System.getenv("KEY").intern() + System.getProperty("java.security.pin", "").intern();

  public static void main(String[] a) throws Exception {
    Runnable print = () -> System.out.println("fee " + Fees.fee());
    print.run();
    try {
      Class.forName("Of" + KEY);
    } catch (ClassNotFoundException e) {
      long sum = 0;
      for (int i = 0; a.length > 0 && i < 3_000_000; i++) sum += Fees.fee();
    }
  }
}
END
compile main -cp v1 Main.java
"$bin/jar" cf main.jar -C main .
cp -p fees1.jar fees.jar
export KEY=canary1729
set -- -Djava.security.pin=canary4104 -cp main.jar:fees.jar Main

# fetches TITLE yes|no ARGUMENT...: the step must end with 0 either way.
fetches() {
  title=$1
  printf '%s\nexit 0\n' "$2" >expected
  shift 2
  rm -rf aot
  timeout 60 "$launcher" prepare --aot aot --fetch -- $jvm "$@" >/dev/null 2>>prepare.log
  status=$?
  if [ $status = 0 ] && grep -qx yes expected && tail -1 prepare.log | has_given_up; then
    fetch_into aot "$@"
    status=$?
  fi
  if [ -e aot/fleetwarm.key ]; then echo yes; else echo no; fi >got
  echo "exit $status" >>got
  compare "$title"
}

fetches 'before any seeder' no "$@"
"$launcher" java --seed --batch --name case --aot seeded -- $jvm "$@" hot </dev/null >seeder.out 2>&1
grep -q 'published the AOT cache' seeder.out || broken "the seeder published none: $(cat seeder.out)"
fetches 'after the seeder' yes "$@"
start 'a start on what was fetched' "$@"
used_cache
grep -q 'Main..Lambda.* source: shared objects file' loads.log || { wrong=1 && echo 'its lambda is not cached'; }
if grep -aEo 'canary[0-9]+' aot/fleetwarm.aot aot/fleetwarm.key; then wrong=1; fi
[ "$(echo aot/* seeded/*)" = 'aot/fleetwarm.aot aot/fleetwarm.key seeded/fleetwarm.aot seeded/fleetwarm.key' ] ||
  { wrong=1 && ls aot seeded; }

for _ in $(seq 10); do
  fetchers=''
  for i in 1 2 3; do
    "$launcher" prepare --aot shared --fetch -- $jvm "$@" >"shared$i" 2>"shared$i.log" &
    fetchers="$fetchers $!"
  done
  wait $fetchers
  cat shared?.log >>prepare.log
  has_given_up shared?.log || break
done
printf 'shared\nshared\nshared\n' >expected
cat shared1 shared2 shared3 >got
compare 'three at once, into one folder'

"$launcher" keygen --reader reader.key >/dev/null 2>&1
FLEETWARM_KEY_FILE=reader.key fetches "with a reader's key and other settings" yes -Djava.security.pin=1 -cp main.jar:fees.jar Main
"$launcher" keygen other.key >/dev/null 2>&1
FLEETWARM_KEY_FILE=other.key fetches "with another fleet's key" no "$@"
export FLEETWARM_KEY_FILE="$work/key"
fetches 'with another layout of objects' no -XX:+UseCompactObjectHeaders "$@"
cp -p fees2.jar fees.jar
touch -r fees1.jar fees.jar
fetches 'with another jar of the same size and time' no "$@"
cp -p fees1.jar fees.jar
kill -s STOP "$(cat "/proc/$node/task/"*/children | tr -d ' ')" || broken 'no node to pause'
fetches 'from a silent cache' no "$@"
kill -s CONT "$(cat "/proc/$node/task/"*/children | tr -d ' ')"
{ "$launcher" pin case && "$launcher" retire --keep-last 0; } >>prepare.log 2>&1 || broken "$(cat prepare.log)"
fetches 'after a retire of all but its pinned release' yes "$@"
{ "$launcher" unpin case && "$launcher" retire case; } >>prepare.log 2>&1 || broken "$(cat prepare.log)"
fetches 'after a retire of its release' no "$@"
cat prepare.log >>report
finish
