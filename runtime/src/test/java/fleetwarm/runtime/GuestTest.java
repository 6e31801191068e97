package fleetwarm.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Routine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GuestTest {
  private static final String WANTED = " (wanted by Main.main([Ljava/lang/String;)V)";

  @TempDir Path folder;

  private Programs program(String statements) throws Exception {
    return Programs.compile(
        "public class Main { public static void main(String[] args) throws Exception { %s } } class Helper { static void help() {} }"
            .formatted(statements),
        folder);
  }

  private static void assertStops(Programs programs, String mainClass, String message) {
    assertThatThrownBy(() -> programs.interpreted(mainClass))
        .isInstanceOf(GuestFailure.class)
        .hasMessage(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new java.util.ArrayList<String>()           | the class java.util.ArrayList
          Class.forName("java.util.HashMap")          | the class java.util.HashMap
          Math.random()                               | the method java.lang.Math.random()D
          "a".getBytes()                              | the method java.lang.String.getBytes()[B
          String.format("a")                          | the method java.lang.String.format(Ljava/lang/String;[Ljava/lang/Object;)Ljava/lang/String;
          new StringBuilder().capacity()              | the method java.lang.StringBuilder.capacity()I
          new Object().notify()                       | the method java.lang.Object.notify()V
          new Error().printStackTrace()               | the method java.lang.Error.printStackTrace()V
          Object in = System.in                       | the field java.lang.System.in
          java.util.Arrays.parallelSort(new int[0])   | the method java.util.Arrays.parallelSort([I)V
          Main.class.getDeclaredConstructor(int.class)| the method java.lang.Class.getDeclaredConstructor with parameter types
          """)
  void runMain_unsupportedUseStopsPastEveryHandler(String use, String what) throws Exception {
    Programs programs = program("try { " + use + "; } catch (Throwable caught) {}");

    assertStops(programs, "Main", what + " is not supported" + WANTED);
  }

  @Test
  void runMain_unsupportedUseThatNeverRunsIsHarmless() throws Exception {
    Programs programs =
        program("if (args.length > 0) { new Thread().start(); } System.out.print(1);");

    assertThat(programs.interpreted("Main").out()).isEqualTo("1");
  }

  @Test
  void runMain_missingClassIsNamed() throws Exception {
    Programs programs = program("Helper.help();");
    Files.delete(folder.resolve("Helper.class"));

    assertThat(programs.interpreted("Main").err())
        .isEqualTo(
            """
            Exception in thread "main" java.lang.NoClassDefFoundError: Helper
            Caused by: java.lang.ClassNotFoundException: Helper
            """);
    assertStops(programs, "Helper", "the class Helper is not on the class path");
  }

  @Test
  void runMain_wrongEntryPointIsNamed() throws Exception {
    assertStops(
        program(""), "Helper", "the class Helper has no method public static void main(String[])");
  }

  @Test
  void runMain_tooNewClassFileIsNamed() throws Exception {
    Programs programs = program("Helper.help();");
    byte[] bytes = programs.buildClass("Helper");
    bytes[7] = 65;
    Files.write(folder.resolve("Helper.class"), bytes);

    assertStops(
        programs,
        "Main",
        "the class file of Helper is too new (version 65); compile it with javac --release 17"
            + WANTED);
  }

  @Test
  void runMain_classFileCutAnywhereIsNamed() throws Exception {
    Programs programs = program("Helper.help();");
    byte[] bytes = programs.buildClass("Helper");

    for (int length = 0; length < bytes.length; length++) {
      Files.write(folder.resolve("Helper.class"), Arrays.copyOf(bytes, length));
      assertStops(programs, "Main", "the class file of Helper is damaged" + WANTED);
    }
  }

  /** Ends a guest that damage has turned into an endless loop or recursion. */
  private static final class Budget implements Tier {
    private int steps;

    @Override
    public void called(Routine routine) {
      if (++steps > 1000) {
        throw new GuestExit(2);
      }
    }

    @Override
    public LinkedCode looping(Routine routine, int pc) {
      called(routine);
      return null;
    }
  }

  /** A build is not fully verified, so some damage goes unnoticed. None may crash the host. */
  @Test
  void runMain_anyDamagedByteRunsOrStopsWithOneLine() throws Exception {
    Programs programs =
        Programs.compile(
            """
            public record Main(int size) {
              static final long LIMIT = 1L << 40;
              public static void main(String[] args) {
                Runnable print = () -> System.out.println("size " + new Main(args.length));
                try { print.run(); } catch (IllegalStateException e) { throw new Error(e); }
              }
            }
            """,
            folder);
    byte[] bytes = programs.buildClass("Main");
    int stops = 0;

    for (int i = 0; i < 2 * bytes.length; i++) {
      byte[] damaged = bytes.clone();
      damaged[i / 2] ^= (byte) (i % 2 == 0 ? 0x01 : 0x7C);
      Files.write(folder.resolve("Main.class"), damaged);
      try {
        programs.inGuest("Main", guest -> guest.machine().setTier(new Budget()));
      } catch (GuestFailure failure) {
        assertThat(failure.getMessage()).contains("Main").doesNotContain("\n", "\r");
        stops++;
      }
    }
    assertThat(stops).isGreaterThan(bytes.length / 2); // Much of a class file is never used.
  }

  @Test
  void runMain_uncaughtExceptionPrintsItsCauses() throws Exception {
    Programs programs = program("throw new Exception(\"outer\", new Error(\"inner\"));");

    assertThat(programs.interpreted("Main"))
        .isEqualTo(
            new Programs.Outcome(
                "",
                "Exception in thread \"main\" java.lang.Exception: outer\nCaused by: java.lang.Error: inner\n",
                1));
  }

  @Test
  void runMain_identityHashesAreTheSameInEveryRun() throws Exception {
    Programs programs =
        program(
            """
            Runnable lambda = () -> {};
            Object[] values = {new Object(), new int[0], args, new StringBuilder(), Main.class,
                Main.class.getClassLoader(), lambda, new String("a"), 1000, System.out, new Error()};
            for (Object value : values) {
              System.out.println(System.identityHashCode(value) + " " + value.hashCode() + value);
            }
            """);

    Programs.Outcome first = programs.interpreted("Main");

    assertThat(programs.interpreted("Main")).isEqualTo(first);
    assertThat(first.out().lines().map(line -> line.split(" ")[0]).distinct()).hasSize(11);
  }

  @Test
  void runMain_hostPropertiesAreHidden() throws Exception {
    Programs programs =
        program(
            "System.out.print(System.getProperty(\"java.home\") + Integer.getInteger(\"java.specification.version\") + System.getenv(\"PATH\"));");

    assertThat(programs.interpreted("Main").out()).isEqualTo("nullnullnull");
  }
}
