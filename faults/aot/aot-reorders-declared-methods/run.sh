#!/bin/sh
# With --aot, reflection lists a class's methods and constructors in another order, so Jackson writes other JSON.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
# Constructors share a name, so their order does not depend on where malloc puts names.
cat >Main.java <<'END'
class Invoice {
  public Invoice() {}
  public Invoice(int cents) {}
  public Invoice(String payee) {}
  public Invoice(int cents, String payee) {}
  public int getId() { return 1; }
  public int size() { return 1; }
  public String getName() { return "rent"; }
  public String toString() { return "rent"; }
  public void add() {}
  public void close() {}
}
public class Main {
  public static void main(String[] a) {
    System.out.println(java.util.Arrays.toString(Invoice.class.getConstructors()));
  }
}
END
compile classes Main.java
"$bin/jar" cfe invoices.jar Main -C classes .
prepare -jar invoices.jar
plain -jar invoices.jar
instance - -jar invoices.jar
compare "control: without --aot"
end_of_control
start "with --aot" -jar invoices.jar
used_cache
finish
