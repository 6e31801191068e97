#!/bin/sh
# With --aot, asking the loader for a class that was defined at run time opens all jars, so one that main then updates runs stale.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.lang.invoke.MethodHandles;
import java.nio.file.*;

public class Main {
  public static void main(String[] a) throws Exception {
    MethodHandles.lookup().defineClass(Files.readAllBytes(Path.of("made/Made.class")));
    if (a.length > 1) Main.class.getClassLoader().loadClass(a[1]);
    if (a.length > 0) Files.copy(Path.of(a[0]), Path.of("fees.jar"), StandardCopyOption.REPLACE_EXISTING);
    System.out.println("fee " + Fees.fee());
  }
}
END
echo 'class Made {}' >Made.java
compile made Made.java
compile main -cp v1 Main.java
"$bin/jar" cf main.jar -C main .
cp -p fees1.jar fees.jar
prepare -cp main.jar:fees.jar Main
start 'control: no update' -cp main.jar:fees.jar Main
used_cache

update() {
  cp -p fees1.jar fees.jar
  plain -cp main.jar:fees.jar Main fees2.jar "$@"
  cp -p fees1.jar fees.jar
  "$launcher" java --aot aot -- $jvm -cp main.jar:fees.jar Main fees2.jar "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

update
compare 'control: main updates fees.jar'
end_of_control
update Made
compare 'main asks for its generated class, and updates fees.jar'
finish
