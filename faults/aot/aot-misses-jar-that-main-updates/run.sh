#!/bin/sh
# With --aot, a jar of the class path that main updates before its first use runs stale.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.nio.file.*;

public class Main {
  public static void main(String[] a) throws Exception {
    if (a.length > 0) Files.copy(Path.of(a[0]), Path.of("fees.jar"), StandardCopyOption.REPLACE_EXISTING);
    System.out.println("fee " + Fees.fee());
  }
}
END
compile main -cp v1 Main.java
"$bin/jar" cf main.jar -C main .
cp -p fees1.jar fees.jar
prepare -cp main.jar:fees.jar Main
start 'control: no update' -cp main.jar:fees.jar Main
end_of_control
used_cache
plain -cp main.jar:fees.jar Main fees2.jar
cp -p fees1.jar fees.jar
"$launcher" java --aot aot -- $jvm -cp main.jar:fees.jar Main fees2.jar </dev/null >got 2>got.err
echo "exit $?" >>got
compare 'main updates fees.jar'
finish
