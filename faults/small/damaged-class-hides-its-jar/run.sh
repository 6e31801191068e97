#!/bin/sh
# One damaged class makes a guest pass over its whole plugin jar, and take older classes from the next.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Shop.java <<'END'
public class Shop {
  public static void main(String[] args) throws Exception {
    for (String name : args) {
      try {
        System.out.println(Class.forName(name).getDeclaredConstructor().newInstance());
      } catch (ClassNotFoundException e) {
        System.out.println(name + " is missing");
      }
    }
  }
}
END
guest classes Shop.java
for age in new old; do
  for name in Fee Tax; do
    echo "public class $name { public String toString() { return \"the $age $name\"; } }" >$name.java
  done
  guest $age Fee.java Tax.java
  "$bin/jar" cf $age.jar -C $age Fee.class -C $age Tax.class
done

both() {
  "$bin/java" -cp classes:new.jar:old.jar Shop Fee Tax >expected
  "$launcher" run -cp classes --plugin-path new.jar:old.jar Shop Fee Tax >got 2>got.err
  compare "$1"
}
both "control: whole jars"
[ $wrong = 0 ] || broken "the control differs: $(cat got got.err)"
python3 - <<'END' || broken "cannot damage the jar"
import struct, zipfile
at = zipfile.ZipFile("new.jar").getinfo("Tax.class").header_offset
with open("new.jar", "r+b") as jar:
    jar.seek(at + 26)
    jar.seek(sum(struct.unpack("<HH", jar.read(4))), 1)
    jar.write(b"\xff")  # No kind of block.
END
both "Tax cannot be unpacked from the first jar"
finish
