#!/bin/sh
# If a manifest names lib/acme/x.jar, and a rollback renames lib while the cache is away, the instance takes that release's fingerprint and code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Main.java <<'END'
public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    System.out.println("fee " + Pricing.fee());
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.in.read();
  }
}
END
for v in 1 2; do
  echo "public class Pricing { public static int fee() { return $v; } }" >Pricing.java
  compile classes$v Main.java Pricing.java
  mkdir -p lib-$v/acme
  "$bin/jar" cf lib-$v/acme/pricing.jar -C classes$v Pricing.class
done
echo 'Class-Path: lib/acme/pricing.jar' >manifest
"$bin/jar" cfme app.jar manifest Main -C classes1 Main.class
"$bin/jar" cf main.jar -C classes1 Main.class
mv lib-1 lib
seed -jar app.jar
other=$(statistic fingerprint seeder.json)
kill "$node" && wait "$node" 2>/dev/null
node=''

# run TITLE COMMAND ARGUMENT...: release 2 starts while the cache is down. COMMAND runs, and the cache comes back.
run() {
  title=$1 command=$2
  shift 2
  rm -f over two.json node.log && : >two.out
  if [ -d lib-2 ]; then mv lib lib-1 && mv lib-2 lib; fi
  sleep 1
  (until [ -e over ] || [ ! -d "$work" ]; do sleep 0.1; done) |
    timeout 100 "$launcher" java --metrics "$metrics" --stats two.json -- $jvm "$@" >two.out 2>two.err &
  service=$!
  until grep -q fee two.out || ! kill -0 $service 2>/dev/null; do sleep 0.1; done
  eval "$command"
  "$launcher" cluster --nodes 1 --port "$port" --data "data$try" >node.log 2>&1 &
  node=$!
  await_cache $service
  sleep 1
  : >over
  wait $service
  kill "$node" && wait "$node" 2>/dev/null
  node=''
  own=$(statistic fingerprint two.json)
  echo "== $title"
  echo "expected: release 2 ($(cat two.out)) does not have release 1's fingerprint, $(echo $other | cut -c1-12)"
  echo "got:      $(echo $own | cut -c1-12), and $(statistic installed_from_cache two.json) entries installed"
  [ "$own" != "$other" ]
}

back='mv lib lib-2 && mv lib-1 lib'
run 'control: nothing changes' : -jar app.jar || broken 'the control failed'
run 'control: the folder is swapped, and -cp names the jar' "$back" -cp main.jar:lib/acme/pricing.jar Main || broken 'the control failed'
run 'the folder is swapped, and the manifest names the jar' "$back" -jar app.jar
