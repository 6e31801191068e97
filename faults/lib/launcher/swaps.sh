# shellcheck shell=sh disable=SC2154,SC2086
# Two releases in classes1 and classes2, which say their fee before they work. Source it after builds.sh.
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
done

# with_swap TITLE COMMAND ARGUMENT...: release 2 starts while the cache is down. COMMAND runs, and the cache comes back.
# The case defines deploy_second, and sets $other to the fingerprint of release 1.
with_swap() {
  title=$1 command=$2
  shift 2
  rm -f over two.json node.log && : >two.out
  deploy_second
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
