#!/bin/sh
# With --aot and options for which the JDK has no archive of classes, the literals of classes that are not yet loaded are already interned, so intern() and == answer differently.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/service.sh"
cat >Main.java <<'END'
public class Main {
  public static void main(String[] a) {
    String kind = a[0];
    System.out.println("first seen: " + (kind.intern() == kind));
    System.out.println("is the literal: " + Later.isRefund(kind));
  }
}
class Later {
  static boolean isRefund(String kind) { return kind == "partial-refund"; }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
start "control: no AOT cache" -jar app.jar partial-refund
prepare -jar app.jar card-payment
start "control: a text that is no literal" -jar app.jar card-payment
used_cache
end_of_control
jvm="$jvm -XX:ObjectAlignmentInBytes=16 -Xlog:aot*=off,cds*=off"
prepare -jar app.jar card-payment
[ -s aot/fleetwarm.aot ] || grep -q 'no archive of classes' prepare.log || broken "$(cat prepare.log)"
start "a literal of a later class" -jar app.jar partial-refund

service Shop
seed -jar Shop.jar
prepare -jar Shop.jar
warm_start "shared code with the same options" Shop.mix -jar Shop.jar
finish
