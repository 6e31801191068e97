package fleetwarm.lab.jvm;

import fleetwarm.lab.instance.Sandbox;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A service that makes classes and drops them runs no shorter of memory for being a seeder. */
class UnloadingIT {
  private static final String SOURCE =
      """
      import java.lang.ref.WeakReference;
      import java.util.*;
      class Scripts {
        public static class Script { public Script() {} }
        static final List<Class<?>> HELD = new ArrayList<>();
        static final List<WeakReference<Class<?>>> MADE = new ArrayList<>();

        static int make(int i) throws Exception {
          byte[] bytes = Scripts.class.getResourceAsStream("Scripts$Script.class").readAllBytes();
          Class<?> type =
              new ClassLoader() {
                final Class<?> defined = defineClass(null, bytes, 0, bytes.length);
              }.defined;
          type.getConstructor().newInstance();
          HELD.add(type);
          MADE.add(new WeakReference<>(type));
          return i;
        }
        static int work(int i) { return i % 3 == 0 ? i * 31 : HELD.size(); }
        static long stillLoaded(int i) {
          HELD.clear();
          System.gc();
          return MADE.stream().filter(made -> made.get() != null).count();
        }
      }
      """;

  @AutoClose private Stage stage;

  @Test
  void seed_classesThatTheServiceHasDropped_areUnloaded() throws Exception {
    stage = new Stage();
    Jvm seeder = stage.compile("classes", SOURCE).seeder();
    seeder.call("Scripts.make", 20);
    // By then it has swept over all classes, and so over the scripts.
    seeder.awaitPublished("Scripts.work");

    Sandbox.await(() -> seeder.call("Scripts.stillLoaded", 1).startsWith("0 #"));
  }
}
