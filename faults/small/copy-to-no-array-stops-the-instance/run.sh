#!/bin/sh
# Arrays.copyOf with a class that is no array of objects stops the small runtime, where java throws.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Copy.java <<'END'
public class Copy {
  public static void main(String[] a) {
    for (Class type : new Class[] {String[].class, String.class, Copy.class, int[].class, int.class}) {
      try {
        System.out.println(java.util.Arrays.copyOf(new Object[0], 2, type).getClass().getName());
      } catch (RuntimeException e) {
        System.out.println(e.getClass().getName());
      }
    }
  }
}
END
guest classes Copy.java
plain -cp classes Copy
"$launcher" run -cp classes Copy >got 2>&1
echo "exit $?" >>got
compare "copies to five classes"
finish
