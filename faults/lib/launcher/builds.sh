# shellcheck shell=sh disable=SC2154
# For cases with two builds of one service. Source it after common.sh.

# write_service FOLDER FEE: the classes Main and Pricing. Only the fee tells two builds apart.
write_service() {
  mkdir -p src "$1"
  cat >src/Main.java <<'END'
public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.in.read();
    System.out.println("fee " + Class.forName("Pricing").getMethod("fee").invoke(null));
  }
}
END
  echo "public class Pricing { public static int fee() { return $2; } }" >src/Pricing.java
  compile "$1" src/Main.java src/Pricing.java
}

statistic() { sed -n "s/.*\"$1\": \"*\([0-9a-f]*\).*/\1/p" "$2"; }

# two_builds TITLE FOLDER_1 FOLDER_2 OPTIONS... -- JAVA_ARGUMENTS...
# Seeds in the first folder and starts an instance in the second. Succeeds if they are two builds.
two_builds() {
  title=$1 one=$2 two=$3
  shift 3
  rm -f one.json two.json
  (cd "$one" && "$launcher" java --seed --stats "$work/one.json" "$@") </dev/null >one.out 2>one.err ||
    broken "$(cat one.err)"
  sleep 2 | (cd "$two" && "$launcher" java --stats "$work/two.json" "$@") >two.out 2>two.err ||
    broken "$(cat two.err)"
  [ -s one.json ] && [ -s two.json ] || broken "no statistics: $(cat one.err two.err)"
  cmp -s one.out two.out && broken "both builds print the same"
  a=$(statistic fingerprint one.json | cut -c1-12) b=$(statistic fingerprint two.json | cut -c1-12)
  echo "== $title"
  echo "expected: two fingerprints"
  echo "got:      $a ($(cat one.out)) and $b ($(cat two.out));" \
    "the second installed $(statistic installed_from_cache two.json) entries"
  [ "$a" != "$b" ]
}

# await_cache PID: until an instance with "--metrics $metrics" has asked a node for its build.
metrics=127.0.0.1:$((port + 200))
await_cache() {
  deadline=$(($(date +%s) + 120))
  until python3 -c 'import sys, urllib.request as r; sys.stdout.buffer.write(r.build_opener(r.ProxyHandler({})).open(sys.argv[1], timeout=10).read())' \
    "http://$metrics/metrics" 2>/dev/null | grep -q '^fleetwarm_instance_cache_reachable.* 1'; do
    kill -0 "$1" || broken "the instance ended before it reached the cache"
    [ "$(date +%s)" -lt "$deadline" ] || broken "the instance has not reached the cache in 120 s"
    sleep 0.2
  done
}
