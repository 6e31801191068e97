#!/bin/sh
# "prepare --aot" for the next release rewrites the jar that a running Spring Boot service reads its classes from.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/launcher/boot.sh"
cat >Main.java <<'END'
public class Main {
  public static void main(String[] a) throws Exception {
    if (a.length == 0) return; // The training run
    System.out.println("started");
    while (!new java.io.File("request").exists()) Thread.sleep(50);
    System.out.println("fee " + Fees.fee());
  }
}
END
boot_jar one.jar 1 JAR
boot_jar two.jar 2000000 JAR

# deploy OUTPUT PREPARE COMMAND...: release 2 is put in place by a rename, while release 1 serves.
deploy() {
  output=$1 again=$2
  shift 2
  rm -f request
  cp one.jar new.jar && mv new.jar app.jar
  prepare -jar app.jar
  : >"$output"
  timeout 60 "$@" $jvm -jar app.jar serve </dev/null >"$output" 2>"$output.err" &
  service=$!
  until grep -q started "$output" || ! kill -0 "$service" 2>/dev/null; do sleep 0.1; done
  cp two.jar new.jar && mv new.jar app.jar
  if [ "$again" = yes ]; then "$launcher" prepare --aot aot -- $jvm -jar app.jar </dev/null >prepare.log 2>&1; fi
  : >request
  wait "$service"
  echo "exit $?" >>"$output"
}

deploy expected yes "$bin/java"
deploy got no "$launcher" java --aot aot --
compare 'control: the jar is replaced'
end_of_control
deploy got yes "$launcher" java --aot aot -- -Xlog:class+load:file=loads.log::filecount=0
used_cache
compare 'the jar is replaced, and prepared'
head -3 got.err
finish
