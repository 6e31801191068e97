package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Result;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CheckIT {
  @AutoClose private final Sandbox box = new Sandbox();

  CheckIT() throws IOException {}

  @Test
  void check_soundBuild_passesAndRunsNothing() throws Exception {
    box.compile(
        "classes",
        """
        public class Sound {
          static { System.out.println("initialized"); }
          enum Suit { ODD }
          record Pair(int left, String right) {}
          Object use(Suit suit) throws Exception {
            Runnable lambda = (Runnable & java.io.Serializable) () -> use(null, 1);
            switch (suit) { case ODD: return "a" + new Pair(1, "b") + lambda; }
            return Class.forName("Plugin").getDeclaredConstructor().newInstance();
          }
          private void use(java.util.List<String> neverTouched, int number) { new int[number].clone(); }
        }
        """);

    // Newer compilers make no class for the switch.
    int classes = box.path("classes").toFile().list().length;
    assertThat(box.run("check -cp classes"))
        .isEqualTo(new Result(0, "Classes checked: " + classes + ". Problems: 0.\n", ""));
  }

  @Test
  void check_listsAllThatTheLibraryLacks() throws Exception {
    box.compile(
        "classes",
        """
        public class Needy {
          void one() { new java.util.ArrayList<String>().add(String.format("a")); Object in = System.in; }
          void two() throws Exception {
            java.util.function.DoubleSupplier dice = Math::random;
            Class.forName("java.util.HashMap").getDeclaredConstructor(int.class);
            new Oops().printStackTrace();
          }
        }
        class Oops extends Exception {}
        class Worker extends Thread { public void run() { "a".getBytes(); new java.util.ArrayList<String>(); } }
        """);

    Result result = box.run("check -cp classes");

    assertThat(result.status()).isOne();
    assertThat(result.out())
        .isEqualTo(
            """
            the class java.lang.Thread is not supported
              wanted by Worker
              wanted by Worker.<init>()V
            the class java.util.ArrayList is not supported
              wanted by Needy.one()V
              wanted by Worker.run()V
            the class java.util.HashMap is not supported
              wanted by Needy.two()V
            the field java.lang.System.in is not supported
              wanted by Needy.one()V
            the method Oops.printStackTrace()V is not supported
              wanted by Needy.two()V
            the method java.lang.Class.getDeclaredConstructor with parameter types is not supported
              wanted by Needy.two()V
            the method java.lang.Math.random()D is not supported
              wanted by Needy.two()V
            the method java.lang.String.format(Ljava/lang/String;[Ljava/lang/Object;)Ljava/lang/String; is not supported
              wanted by Needy.one()V
            the method java.lang.String.getBytes()[B is not supported
              wanted by Worker.run()V
            Classes checked: 3. Problems: 9.
            """);
  }

  @Test
  void check_classesOfAnOlderBuild_areListed() throws Exception {
    box.compile(
        "older",
        """
        public class Base { int rate() { return 1; } static int gone() { return 2; } static void take(Base base) {} }
        class Leaf extends Base {}
        class Overrider extends Base { int rate() { return 3; } }
        class Caller { int call() { return Base.gone(); } }
        class Passer { void pass() { Base.take(new Leaf()); } }
        """);
    box.compile(
        "classes",
        "public class Base { final int rate() { return 1; } static void take(Base base) {} } class Leaf {}");
    Files.write(box.path("classes/Cut.class"), new byte[3]);

    for (String paths : new String[] {"classes --plugin-path older", "classes:older"}) {
      Result result = box.run("check -cp " + paths);

      assertThat(result.status()).isOne();
      assertThat(result.out())
          .contains(
              "the class Overrider overrides the final method Base.rate()I\n",
              "the method Base.gone()I is missing\n  wanted by Caller.call()I\n",
              "the class Passer fails verification: ",
              "the class file of Cut is damaged\n",
              "Problems: 4.");
    }
  }

  @Test
  void check_pathWithoutClasses_isRefused() throws Exception {
    Files.createDirectory(box.path("empty"));

    assertThat(box.run("check -cp empty"))
        .isEqualTo(new Result(1, "", "fleetwarm: the class path empty holds no classes\n"));
  }
}
