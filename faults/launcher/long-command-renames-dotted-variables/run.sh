#!/bin/sh
# Without GNU's env, a command line just under 4 KiB gives the service _fleetwarm1 in place of a dotted variable, and nothing says so.
. "$(dirname "$0")/../../lib/common.sh"
unshare -rm true || broken "no namespaces"
cat >Names.java <<'END'
public class Names {
  public static void main(String[] a) {
    System.out.println("profile " + System.getenv("spring.profiles.active") + ", _fleetwarm1 " + System.getenv("_fleetwarm1"));
  }
}
END
compile classes Names.java
cp /usr/bin/env env

# try TITLE BYTES: the length of the whole command line. BusyBox's env is the only one.
try() {
  title=$1 line="$bin/java $jvm -cp classes Names "
  word=$(head -c $(($2 - ${#line})) /dev/zero | tr '\0' x)
  set -- unshare -rm sh -c 'mount --bind "$0" /usr/bin/env && exec "$@"' "$(command -v busybox)" ./env PATH=/usr/bin spring.profiles.active=prod
  "$@" "$bin/java" $jvm -cp classes Names "$word" >expected 2>&1 || broken "$(cat expected)"
  "$@" "$launcher" java -- $jvm -cp classes Names "$word" >got 2>got.err
  compare "$title"
}

try "control: 3,000 bytes" 3000
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
try "4,050 bytes" 4050
finish
