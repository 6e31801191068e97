#!/bin/sh
# On a store in which cd585b2e has saved an AOT cache, a node loses that file or its build's code, or retire cannot drop the file alone.
. "$(dirname "$0")/../../lib/common.sh"
old=$("$here/../../lib/release" cd585b2e) || broken "cd585b2e cannot be built"
cat >Main.java <<'END'
public class Main {
  static int fee(int i) { return i % 7 * 3; }

  public static void main(String[] a) {
    long sum = 0;
    for (int i = 0; i < 300_000_000; i++) sum += fee(i);
    System.out.println(sum);
  }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .

# serve LAUNCHER: replaces the node.
serve() {
  stop_cache
  start_cache "$1" store
}

# Each build that has entries, and their number.
builds() { "$launcher" status 2>&1 | awk 'length($1) == 64 && $3 > 0 { print $1, $3 }' | sort; }

serve "$old"
"$old" java --seed --batch --name case --aot seeded -- $jvm -jar app.jar </dev/null >seeder.out 2>&1
file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{64}')
builds >expected
[ -n "$file" ] && [ "$(wc -l <expected)" = 2 ] || broken "the seeder published none: $(cat seeder.out expected)"

serve "$launcher"
builds >got
# A fetch gives up after 3 s of silence, as on a busy machine.
for _ in $(seq 10); do
  "$old" prepare --aot host --fetch -- $jvm -jar app.jar </dev/null >fetch.log 2>&1
  grep -qE 'too slow|does not answer|whether or not' fetch.log || break
done
cmp -s seeded/fleetwarm.aot host/fleetwarm.aot || echo "cd585b2e fetches another file, or none: $(cat fetch.log)" >>got
compare "after the upgrade"

sed -i "/^$file/d" expected
"$launcher" retire "$file" >>report 2>&1
builds >got
compare "after a retire of the file"
finish
