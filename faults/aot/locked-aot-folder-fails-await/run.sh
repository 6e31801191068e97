#!/bin/sh
# While another process holds the lock of the --aot folder, a seeder never counts as seeded, though its code is saved and the file is optional.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
echo 'public class Main { static int mix(int x) { return x * 31 + 7; }
  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    new java.io.File(a[0]).createNewFile();
    Thread.sleep(600_000);
  } }' >Main.java
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
start_seeder free --aot free --while "$(until_file up1)" -- $jvm -jar app.jar up1
gate "control: the folder is free" 0 'is seeded' --name free --timeout 60s
[ "$wrong" = 0 ] || broken "$(cat report)"

# A prepare whose service never exits holds the lock.
"$launcher" prepare --aot held -- $jvm -jar app.jar up2 </dev/null >prepare.log 2>&1 &
started="$started $!"
until [ -e up2 ]; do
  kill -0 $! || broken "$(cat prepare.log)"
  sleep 0.1
done
start_seeder held --aot held --while "$(until_file up3)" -- $jvm -XX:MaxInlineLevel=14 -jar app.jar up3
gate "the folder is locked" 0 'is seeded' --name held --timeout 60s
cat held.log >>report
finish
