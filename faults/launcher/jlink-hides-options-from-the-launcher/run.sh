#!/bin/sh
# Options other than -XX that jlink has built in are not seen: a system class loader aborts the JVM, and a seeder's vectors lose lanes.
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
public class Main {
  public static class Loader extends ClassLoader {
    public Loader(ClassLoader parent) { super(parent); }
  }

  public static void main(String[] a) throws Exception {
    if (a.length == 0) System.out.println("hello");
    else System.out.println(Class.forName("jdk.incubator.vector.FloatVector").getField("SPECIES_PREFERRED").get(null));
  }
}
END
compile classes Main.java
modules=java.instrument,jdk.incubator.vector loader='-Djava.system.class.loader=Main$Loader' vector=--add-modules=jdk.incubator.vector
"$bin/jlink" --add-modules $modules --output bare >jlink.log 2>&1 &&
  "$bin/jlink" --add-modules $modules --add-options=" $loader" --output loader >jlink.log 2>&1 &&
  "$bin/jlink" --add-modules $modules --add-options=" $vector" --output vector >jlink.log 2>&1 || broken "$(cat jlink.log)"

# try TITLE IMAGE OPTION ARGUMENT...
try() {
  title=$1 bin=$work/$2/bin option=$3
  shift 3
  plain -cp classes "$@"
  JAVA_HOME=${bin%/bin} timeout 60 "$launcher" java "$option" -- $jvm -cp classes "$@" </dev/null >all 2>got.err
  status=$?
  head -2 all >got
  echo "exit $status" >>got
  compare "$title"
}

try 'control: the loader on the command line' bare --name=case "$loader" Main
try 'control: a seeder with the module on the command line' bare --seed $vector Main lanes
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try 'the loader in the image' loader --name=case Main
try 'a seeder with the module in the image (it takes AVX-512 to differ)' vector --seed Main lanes
finish
