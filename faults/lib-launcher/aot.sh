# shellcheck shell=sh disable=SC2154
# For cases with an AOT cache. Source it after common.sh.
unset CLASSPATH
echo 'public class Main { public static void main(String[] a) { System.out.println("fee " + Fees.fee()); } }' >Main.java
for fee in 1 2; do
  echo "public class Fees { public static int fee() { return $fee; } }" >Fees.java
  compile v$fee Main.java Fees.java
  "$bin/jar" -c -0 --date 2020-01-01T00:00:00Z -f fees$fee.jar -C v$fee Fees.class
  "$bin/jar" cfe app$fee.jar Main -C v$fee .
done
"$bin/jar" cfe main.jar Main -C v1 Main.class

# A launcher that refuses to prepare is right too, so this never fails.
prepare() {
  rm -rf aot
  "$launcher" prepare --aot aot -- $jvm "$@" </dev/null >prepare.log 2>&1 ||
    echo "prepare refused: $(tail -1 prepare.log)"
}

# start TITLE ARGUMENT...
start() {
  title=$1
  shift
  plain "$@"
  timeout 60 "$launcher" java --aot aot -- $jvm -Xlog:class+load:file=loads.log::filecount=0 "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}

# Whether the last start took the service's classes from the cache.
used_cache() {
  grep -Eq '(Main|Orders) source: shared objects file' loads.log || broken "the cache was not used: $(cat prepare.log got.err)"
}

end_of_control() {
  [ "$wrong" = 0 ] && [ -s aot/fleetwarm.aot ] || broken "the control failed: $(cat report prepare.log)"
}
