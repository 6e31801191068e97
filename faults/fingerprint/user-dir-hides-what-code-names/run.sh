#!/bin/sh
# With -Duser.dir, what the manifest of a jar names does not count if --code has a relative path, so two builds have one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Host.java <<'END'
public class Host {
  public static void main(String[] a) throws Exception {
    var loader = new java.net.URLClassLoader(new java.net.URL[] {new java.io.File(a[0]).toURI().toURL()});
    System.out.println("fee " + loader.loadClass("Pricing").getMethod("fee").invoke(null));
  }
}
END
compile host Host.java
mkdir plugins state
echo 'Class-Path: fees.jar' >manifest
"$bin/jar" cfm plugins/plugin.jar manifest

# releases USER_DIR
releases() {
  : >builds
  for fee in 1 2; do
    write_service classes $fee
    "$bin/jar" cf plugins/fees.jar -C classes Pricing.class
    rm -f stats.json
    "$launcher" java --seed --stats "$work/stats.json" --code plugins/plugin.jar -- $jvm -Duser.dir="$1" \
      -cp "$work/host" Host "$work/plugins/plugin.jar" </dev/null >out 2>&1
    grep -q "^fee $fee" out && statistic fingerprint stats.json | grep . >>builds || broken "$(cat out)"
  done
  echo "fingerprints: $(sort -u builds | wc -l)" >got
}
echo "fingerprints: 2" >expected
releases "$work"
compare "control: user.dir is the current folder"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
releases "$work/state"
compare "user.dir is another folder"
finish
