#!/bin/sh
# At its exit a seeder gives C2 hot methods of over 8,000 bytes, which plain java never compiles: 1.5 GB of native memory, and a crash under a memory limit.
# shellcheck disable=SC3045
. "$(dirname "$0")/../../lib/common.sh"

# A generated template of 1,200 lines.
{
  echo 'import java.util.*; public class Page { static int render(Map<String, Object> row) { int size = 0;'
  line=0
  while [ $((line += 1)) -le 1200 ]; do echo "size += (\"f$line=\" + row.get(\"k$line\")).length();"; done
  echo 'return size; }
  public static void main(String[] args) {
    Map<String, Object> row = new HashMap<>();
    for (int i = 0; i < 1200; i += 2) row.put("k" + i, i);
    int size = 0;
    for (int i = 0; i < Integer.parseInt(args[0]); i++) size = render(row);
    System.out.println("size " + size);
  } }'
} >Page.java
compile classes Page.java

# limited FILE CALLS COMMAND...: with 700 MB of writable memory, as in a small container.
limited() {
  file=$1 calls=$2
  shift 2
  (
    ulimit -d 700000
    timeout 150 "$@" -XX:+UseSerialGC -Xmx48m -XX:-CreateCoredumpOnCrash -cp classes Page "$calls"
    echo "exit $?"
  ) </dev/null 2>"$file.err" | grep -E '^(size|exit|# There is|# Native)' >"$file"
}

limited expected 12000 "$bin/java"
grep -q 'exit 0' expected || broken "plain java failed: $(cat expected expected.err)"
limited got 3000 "$launcher" java --seed --
cmp -s expected got || broken "the control, with too few calls to be hot, differs: $(cat got got.err)"
limited got 12000 "$launcher" java --seed --
compare "a seeder that has rendered 12,000 pages"
finish
