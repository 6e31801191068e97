#!/bin/sh
# await passes though the service has loaded an undeclared jar, if that has the name of a root's jar and is deleted at once.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
cat >Host.java <<'END'
import java.net.*;
import java.nio.file.*;

public class Host {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    Path copy = Files.copy(Path.of(a[0], "fees.jar"), Path.of("fees.jar"));
    var loader = new URLClassLoader(new URL[] {copy.toUri().toURL()}, null);
    loader.getResource("Fees.class");
    Files.delete(copy);
    System.out.println(loader.loadClass("Fees"));
    long sum = 0;
    for (int i = 0; i < 3_000_000; i++) sum += mix(i) & 1;
    System.out.println(sum);
  }
}
END
compile host Host.java
"$bin/jar" cf host.jar -C host .
for folder in root other; do
  echo "public class Fees { int fee = ${#folder}; }" >Fees.java
  compile $folder Fees.java
  "$bin/jar" cf $folder/fees.jar -C $folder Fees.class
done

# run FOLDER STATUS PATTERN
run() {
  start_seeder "$1" --batch -- $jvm -cp host.jar:root/fees.jar Host "$1"
  wait $seeder && grep -q 'class Fees' "$1.log" || broken "$(cat "$1.log")"
  gate "$1" "$2" "$3" --name "$1" --timeout 5m
}
run root 0 'is seeded'
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
run other 1 'outside its build'
finish
