#!/bin/sh
# A seeder that has called any native library gives up its entries if a virtual thread exits, or reads a pipe at the exit.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
echo 'int Java_Job_version(void) { return 1; }' >codec.c
gcc -shared -fPIC -o codec.so codec.c 2>gcc.log || broken "$(cat gcc.log)"
cat >Job.java <<'END'
import java.io.File;
import java.util.*;
public class Job {
  static native int version();

  public static void main(String[] a) throws Exception {
    if (a[0].equals("library")) {
      System.load(new File("codec.so").getAbsolutePath());
      version();
    }
    Thread.Builder threads = a[1].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform().daemon();
    if (a[2].equals("reads")) {
      Process child = new ProcessBuilder("cat").start();
      threads.start(() -> { try { child.getInputStream().read(); } catch (Exception e) {} });
    }
    Map<String, Integer> counts = new TreeMap<>();
    for (int i = 0; i < 100_000; i++) counts.merge(String.format("%03d", i % 500).replaceAll("0+", "-"), 1, Integer::sum);
    System.out.println(counts.size());
    if (a[2].equals("exits")) threads.start(() -> System.exit(0)).join();
  }
}
END
compile classes Job.java

# finishes LIBRARY THREAD DEED
finishes() {
  named="--name $1-$2-$3"
  try_to_seed --enable-native-access=ALL-UNNAMED -cp classes Job "$@"
  if grep -q '"published_saved": [1-9]' seeder.json && grep -q '"seeder": 1' seeder.json; then echo saved; else echo "gave up"; fi >got
}
echo saved >expected
for control in 'library platform reads' 'library platform exits' 'none virtual reads' 'none virtual exits'; do
  finishes $control
  cmp -s expected got || broken "the control, $control, gave up: $(cat seeder.out seeder.json)"
done
for deed in reads exits; do
  finishes library virtual $deed
  compare "a virtual thread $deed"
done
finish
