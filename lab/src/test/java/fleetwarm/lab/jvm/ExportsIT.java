package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** Code that a seeder could link only for an export runs only where that export is given too. */
class ExportsIT {
  private static final String PEEK = "Reporter.peek";
  private static final String PEEK_AT_JDK = "Reporter.peekAtJdk";
  private static final String REFUSED = "java.lang.IllegalAccessError ";
  private static final String[] EXPORTS = {
    "--add-exports=bank/bank.inner=ALL-UNNAMED", "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED"
  };

  private static final String REPORTER =
      """
      public class Reporter {
        static boolean curious = Boolean.getBoolean("curious");

        static Object peek(int i) {
          try {
            return curious && i % 2 == 1 ? bank.inner.Books.balance() : 0;
          } catch (LinkageError e) {
            return e.getClass().getName();
          }
        }
        static Object peekAtJdk(int i) {
          try {
            return curious && i % 2 == 1 ? sun.nio.ch.IOStatus.normalize(i) : 0;
          } catch (LinkageError e) {
            return e.getClass().getName();
          }
        }
        static boolean ask(int i) { return curious = true; }
        static boolean invite(int i) { return bank.Desk.invite(Reporter.class.getModule()); }
        static int visit(int i) throws Exception {
          Class.forName("sun.nio.ch.IOStatus");
          return Class.forName("bank.inner.Books").getName().length();
        }
      }
      """;

  private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    stage.javac(
        List.of("-d", "bank"),
        List.of(
            "module bank { exports bank; }",
            "package bank.inner;\npublic class Books { public static int balance() { return 42; } }",
            """
            package bank;
            public class Desk {
              public static boolean invite(Module guest) {
                return Desk.class.getModule().addExports("bank.inner", guest) != null;
              }
            }
            """));
    stage.javac(
        List.of("-d", "reporter", "-p", "bank", "--add-modules=bank", EXPORTS[0], EXPORTS[1]),
        List.of(REPORTER, Stage.source("Driver.java")));
    guest = stage.guest("-p", "bank", "--add-modules=bank", "-cp", "reporter", "Driver");
    guest.withFlags(EXPORTS).withFlags("-Dcurious=true").seed(PEEK, PEEK_AT_JDK);
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @Test
  @Execution(CONCURRENT)
  void givenByOptions_isWarm() throws Exception {
    guest.withFlags(EXPORTS).withFlags("-Dcurious=true").assertWarmAndRight(PEEK, PEEK_AT_JDK);
  }

  @Test
  @Execution(CONCURRENT)
  void notGiven_isRefused() throws Exception {
    Jvm instance = waiting(PEEK, PEEK_AT_JDK);

    instance.call("Reporter.ask", 1);

    assertThat(instance.call(PEEK, 2)).startsWith(REFUSED);
    assertThat(instance.call(PEEK_AT_JDK, 2)).startsWith(REFUSED);
    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void addedAtRunTime_wakesTheEntry() throws Exception {
    Jvm instance = waiting(PEEK);

    instance.call("Reporter.invite", 1);

    // Until it is asked, a call would take a branch that the seeder's code has left out.
    instance.awaitInstall(PEEK);
    instance.call("Reporter.ask", 1);
    assertThat(instance.callCached(PEEK, 2)).startsWith("42 ");
    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void addedAfterARefusal_comesTooLate() throws Exception {
    Jvm instance = waiting(PEEK);
    instance.call("Reporter.ask", 1);
    assertThat(instance.call(PEEK, 2)).startsWith(REFUSED);

    instance.call("Reporter.invite", 1);

    instance.awaitWords(PEEK, "thrown away");
    assertThat(instance.call(PEEK, 2)).startsWith(REFUSED);
    guest.assertSameAsPlain(instance);
  }

  private static Jvm waiting(String... methods) throws Exception {
    Jvm instance = guest.instance();
    instance.call("Reporter.visit", 1);
    for (String method : methods) {
      instance.awaitExplanation(method, "it is not, so far");
    }
    return instance;
  }
}
