#!/bin/sh
# A running instance keeps code that a seeder has withdrawn, await passes for that build, or declaring the plugin leaves it cold.
# shellcheck disable=SC2094,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Host.java <<'END'
import java.net.*;
public class Host {
  static int mix(int x) { return (x * 17 + 3) ^ (x >>> 5); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0, calls = Integer.parseInt(a[0]); i < calls; i++) sum += mix(i);
    System.in.read();
    if (a.length > 1) new URLClassLoader(new URL[] {new java.io.File(a[1]).toURI().toURL()}).loadClass("Plugin");
    System.out.println(sum);
  }
}
END
echo 'public class Plugin {}' >Plugin.java
compile host Host.java
compile plugin Plugin.java
jvm="$jvm -cp host"
method=Host.mix
LIMIT=180

# batch RUN ARGUMENT...: succeeds if await passes.
batch() {
  run=$1
  shift
  "$launcher" java --seed --batch --name case --run "$run" -- $jvm Host 30000000 "$@" </dev/null >seeder.out 2>&1 ||
    broken "$(cat seeder.out)"
  "$launcher" await --name case --run "$run" --timeout 60s >await.out 2>&1
}

# within SECONDS COMMAND...
within() {
  deadline=$(($(date +%s) + $1))
  shift
  until "$@" 2>/dev/null; do
    [ "$(date +%s)" -lt "$deadline" ] || return
    sleep 0.1
  done
}

batch 1 || broken "without the plugin: $(cat await.out)"
plain Host 3
{
  within 60 has_code && ! batch 2 plugin && within 30 grep -q withdrawn got.err
} | timeout $LIMIT "$launcher" java --stats instance.json -- $jvm -Xlog:nmethod+install:file=installs.log:none:filecount=0 \
  -Xlog:jit+compilation=debug:file=compiles.log:none:filecount=0 Host 3 >got 2>got.err
echo "exit $?" >>got
has_code || broken "the instance got no code: $(cat got.err)"
grep -q 'Host::mix.*made not entrant' compiles.log || echo 'the code stayed' >>got
grep -q '"warm": 0' instance.json || echo 'it counts as warm' >>got
if batch 3 || ! grep -q withdrawn await.out; then echo "the next await says: $(cat await.out)" >>got; fi
compare "a seeder meets the plugin while an instance runs"

export FLEETWARM_OPTIONS='--plugin-path plugin'
batch 4 plugin
awaited=$?
instance_until has_code Host 3 plugin
[ $awaited = 0 ] || cat await.out >>got
grep -q '"warm": 1' instance.json || echo 'it is cold' >>got
compare "the plugin is declared"
finish
