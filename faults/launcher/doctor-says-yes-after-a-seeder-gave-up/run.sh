#!/bin/sh
# A build's seeder has given up at an undeclared file. The doctor says Yes, and status does not give the cause.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
cat >Host.java <<'END'
import java.net.*;
public class Host {
  public static void main(String[] a) throws Exception {
    new URLClassLoader(new URL[] {new java.io.File("plugins").toURI().toURL()}).loadClass("Plugin");
    Thread.sleep(600_000);
  }
}
END
echo 'public class Plugin {}' >Plugin.java
compile host Host.java
compile plugins Plugin.java

# doctor TITLE PATTERN OPTION...
doctor() {
  title=$1
  echo "$2" >expected
  shift 2
  "$launcher" doctor --auto-seed "$@" -- $jvm -cp host Host </dev/null >told 2>&1
  grep -of expected told >got || cp told got
  compare "$title"
}
stray='it has loaded a class from outside its build'
doctor "control: no seeder has run" Yes:

"$launcher" java --auto-seed -- $jvm -cp host Host </dev/null >chosen.log 2>&1 &
chosen=$! started=$!
start_seeder pay-1 -- $jvm -cp host Host
until_said pay-1 "cannot seed: $stray"
end_children TERM $seeder
wait $seeder
echo "cannot seed, as $stray" >expected
deadline=$(($(date +%s) + 120))
until "$launcher" status | grep -of expected | uniq >got && [ -s got ] && grep -q 'not seeding' chosen.log; do
  [ "$(date +%s)" -lt "$deadline" ] || break
  kill -0 $chosen || broken "$(cat chosen.log)"
  sleep 1
done
compare "status, while a chosen seeder runs"

doctor "the chosen seeder's build" "No: a seeder of this build has given up, as $stray"
doctor "the build of the seeder that has ended" "No: a seeder of this build has given up, as $stray" --name pay-1
doctor "the folder is a root" Yes: --code plugins
doctor "the folder is declared" Yes: --plugin-path plugins
finish
