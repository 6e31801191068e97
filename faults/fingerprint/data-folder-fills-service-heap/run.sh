#!/bin/sh
# With "." on the class path, a data folder of many files below it ends the service with an OutOfMemoryError.
. "$(dirname "$0")/../../lib/common.sh"
mkdir service && cd service || exit 2
cat >Store.java <<'END'
import java.nio.file.*;

public class Store {
  public static void main(String[] a) throws Exception {
    if (a.length > 0) {
      // Links are cheaper to make than files.
      Path file = null;
      for (int i = 0; i < 400_000; i++) {
        Path next = Path.of("data", "%064x".formatted(i));
        if (i % 500 == 0) file = Files.createFile(next); else Files.createLink(next, file);
      }
      return;
    }
    byte[][] live = new byte[300][100_000];
    for (int i = 0; i < 4_000; i++) {
      live[i % live.length] = new byte[100_000];
      Thread.sleep(1);
    }
    System.out.println("done");
  }
}
END
compile . Store.java
mkdir data
try() {
  title=$1
  shift
  plain -Xmx64m "$@" -cp . Store
  "$launcher" java --stats ../stats.json -- $jvm -Xmx64m "$@" -cp . Store >got 2>got.err
  echo "exit $?" >>got
  grep -m1 OutOfMemoryError got.err >>got
  compare "$title"
  # So the folder was walked to its end, and its data does not count.
  build=$(grep '"fingerprint"' ../stats.json)
  [ "$wrong" = 1 ] || [ "$build" = "${first:=$build}" ] || broken "$build is not $first"
}

try 'control: the data folder is empty'
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
"$bin/java" -cp . Store fill || broken "cannot make the files"
try '400,000 files'
try '400,000 files, ExitOnOutOfMemoryError' -XX:+ExitOnOutOfMemoryError
finish
