#!/bin/sh
# A guest gets other messages than java's for a null inside the library.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"

# throwing TITLE STATEMENT
throwing() {
  cat >Main.java <<END
public class Main {
  public static void main(String[] args) {
    try { $2; } catch (Exception e) { System.out.println(e); }
  }
}
END
  guest classes Main.java
  beside_java "$1"
}
throwing "control: a missing class" 'Class.forName("no.Such")'
[ "$wrong" = 0 ] && grep -q no.Such got || broken "the control differs: $(cat got got.err)"
throwing "a null inside the library" '"text".concat(null)'
finish
