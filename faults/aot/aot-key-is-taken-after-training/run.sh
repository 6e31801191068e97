#!/bin/sh
# If the jar is rebuilt while "prepare --aot" runs, the old classes get the new jar's key and run from then on.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/launcher/boot.sh"
cat >Main.java <<'END'
public class Main {
  public static void main(String[] a) throws Exception {
    System.out.println("fee " + Fees.fee());
    if (a.length > 0) {
      new java.io.File("started").createNewFile();
      Thread.sleep(60_000);
    }
  }
}
END
boot_jar boot1.jar 1 JAR
boot_jar boot2.jar 2 JAR

# train COMMAND: the command stands for a build that ends while the training's traffic runs.
train() {
  rm -rf aot started && cp boot1.jar app.jar
  "$launcher" prepare --aot aot --while "until [ -e started ]; do sleep 0.1; done; $1" -- $jvm -jar app.jar serve \
    </dev/null >prepare.log 2>&1 || echo "prepare refused: $(tail -1 prepare.log)"
}

train true
start 'control: the jar stays' -jar app.jar
used_cache
cp boot2.jar app.jar
start 'control: the jar is replaced after prepare' -jar app.jar
end_of_control
train 'cp boot2.jar new.jar && mv new.jar app.jar'
start 'the jar is replaced during prepare' -jar app.jar
finish
