#!/bin/sh
# If the exit begins before main, as after an early SIGTERM, the agent fails and blames another agent.
. "$(dirname "$0")/../../lib/common.sh"
cat >Early.java <<'END'
import java.util.concurrent.Semaphore;
public class Early {
  static final Semaphore EXITS = new Semaphore(0), HAS_RUN = new Semaphore(0);

  public static void premain(String option) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      EXITS.release();
      HAS_RUN.acquireUninterruptibly();
    }));
    new Thread(() -> System.exit(143)).start();
    EXITS.acquireUninterruptibly();
  }

  public static void main(String[] a) {
    System.out.println("main has run");
    HAS_RUN.release();
  }
}
END
compile classes Early.java
echo 'Premain-Class: Early' >manifest
"$bin/jar" cfm early.jar manifest -C classes Early.class
plain -javaagent:early.jar -cp classes Early
instance - -javaagent:early.jar -cp classes Early
cat expected.err >>expected
cat got.err >>got
compare "the exit begins in another agent's premain"
finish
