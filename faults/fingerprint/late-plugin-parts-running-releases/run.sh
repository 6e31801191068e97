#!/bin/sh
# Once a seeder has met an undeclared plugin, another release keeps its code or passes await, or its own release is cold.
# shellcheck disable=SC2094,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Host.java <<'END'
import java.io.File;
import java.net.*;
public class Host {
  static int mix(int x) { return (x * 17 + 3) ^ (x >>> 5); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0, calls = Integer.parseInt(a[0]); i < calls; i++) sum += mix(i);
    System.in.read();
    File home = new File(System.getProperty("java.class.path")).getParentFile();
    if (a.length > 1) new URLClassLoader(new URL[] {new File(home, a[1]).toURI().toURL()}).loadClass("Plugin");
    System.out.println(sum);
  }
}
END
for v in 1 2; do
  echo "public class Plugin { int fee = $v; }" >Plugin.java
  compile v$v/host Host.java
  compile v$v/plugin Plugin.java
done
cp -r v1 copy
method=Host.mix
LIMIT=180

# batch RUN RELEASE ARGUMENT...: succeeds if await passes.
batch() {
  run=$1 release=$2
  shift 2
  "$launcher" java --seed --batch --name case --run "$run" -- $jvm -cp "$release/host" Host 30000000 "$@" </dev/null >seeder.out 2>&1 ||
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

# So that the next seeder begins its exit before it knows of the build's entries.
pause_node() {
  paused=$(pgrep -P "$node")
  kill -STOP "$paused"
  (sleep 5 && kill -CONT "$paused") &
}

batch 1 v1 || broken "without the plugin: $(cat await.out)"
plain -cp v2/host Host 3
{
  within 60 has_code && pause_node && ! batch 2 v1 plugin && within 30 grep -q 'another release' got.err
} | timeout $LIMIT "$launcher" java --stats instance.json -- $jvm -Xlog:nmethod+install:file=installs.log:none:filecount=0 \
  -Xlog:jit+compilation=debug:file=compiles.log:none:filecount=0 -cp v2/host Host 3 >got 2>got.err
echo "exit $?" >>got
has_code || broken "the instance got no code: $(cat got.err)"
grep -q 'Host::mix.*made not entrant' compiles.log || echo 'the code stayed' >>got
grep -q '"warm": 0' instance.json || echo 'it counts as warm' >>got
if batch 3 v2 || ! grep -q 'another release' await.out; then echo "its await says: $(cat await.out)" >>got; fi
compare "a seeder meets the plugin while another release runs"

# is_warm TITLE RELEASE
is_warm() {
  instance_until has_code -cp "$2/host" Host 3 plugin
  grep -q '"warm": 1' instance.json || echo 'it is cold' >>got
  compare "$1"
}
is_warm "the seeder's release, in another folder" copy
export FLEETWARM_OPTIONS='--plugin-path v2/plugin'
is_warm "the other release declares its plugin" v2
finish
