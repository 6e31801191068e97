package fleetwarm.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import fleetwarm.claims.Verdict;
import fleetwarm.runtime.claims.PluginDigest;
import fleetwarm.runtime.claims.SoleTarget;
import fleetwarm.runtime.model.Modules;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Classes that arrive while the guest runs. */
class LoadingTest implements ClassSource {
  private static final String USER =
      """
      public class Main {
        public static String handle(String request) throws Exception {
          return request.equals("use") ? Late.word() : Class.forName(request).getName();
        }
      }
      class Late { static String word() { return "here"; } }
      """;

  @TempDir Path folder;

  private final Map<String, byte[]> plugins = new HashMap<>();
  private final Guest guest = new Guest(this, new Host(Map.of(), Map.of(), System.out, System.err));
  private final Modules modules = guest.machine().modules;
  private Programs programs;

  @Override
  public byte[] buildClass(String name) {
    return name.equals("Late") ? null : programs.buildClass(name);
  }

  @Override
  public byte[] pluginClass(String name) {
    return plugins.get(name);
  }

  private Service service(String source) throws Exception {
    programs = Programs.compile(source, folder);
    return guest.service("Main");
  }

  private Verdict verdictOnLate() {
    byte[] digest = modules.require("Late").plugins().get(0).digest();
    return new PluginDigest("Late", digest).check(modules, fact -> {});
  }

  /** Another instance's code would make the call, so the claim has to keep it out. */
  @Test
  void reference_thatMissedItsPlugin_failsForGood() throws Exception {
    Service service = service(USER);

    assertThat(service.handle("use")).isEqualTo("! java.lang.NoClassDefFoundError");
    plugins.put("Late", programs.buildClass("Late"));

    assertThat(service.handle("Late")).isEqualTo("Late");
    assertThat(service.handle("use")).isEqualTo("! java.lang.NoClassDefFoundError");
    assertThat(verdictOnLate()).isEqualTo(Verdict.BROKEN);
  }

  @Test
  void forName_pluginThatIsStillBeingCopied_canBeTriedAgain() throws Exception {
    Service service = service(USER);
    byte[] whole = programs.buildClass("Late");

    assertThat(service.handle("Late")).isEqualTo("! java.lang.ClassNotFoundException");
    plugins.put("Late", Arrays.copyOf(whole, whole.length / 2));
    assertThat(service.handle("Late")).isEqualTo("! java.lang.ClassFormatError");
    plugins.put("Late", whole);

    assertThat(service.handle("use")).isEqualTo("here");
    assertThat(verdictOnLate()).isEqualTo(Verdict.HOLDS);
  }

  /**
   * Selecting a default method allocates, so bytes count the subtypes looked at without a clock.
   */
  @Test
  void soleTarget_afterAnotherSubtype_looksOnlyAtThatOne() throws Exception {
    int subtypes = 400;
    StringBuilder source = new StringBuilder(USER + "interface Base { default void m() {} }\n");
    for (int i = 0; i < subtypes; i++) {
      source.append("class S" + i + " implements Base {}\n");
    }
    Service service = service(source + "class Odd implements Base { public void m() {} }");
    SoleTarget claim = new SoleTarget("Base", "m", "()V", "Base");
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] bytes = new long[subtypes];

    for (int i = 0; i < subtypes; i++) {
      service.handle("S" + i);
      long before = thread.getCurrentThreadAllocatedBytes();
      Verdict verdict = claim.check(modules, fact -> {});
      bytes[i] = thread.getCurrentThreadAllocatedBytes() - before;
      assertThat(verdict).isEqualTo(Verdict.HOLDS);
    }
    service.handle("Odd");

    assertThat(bytes[subtypes - 1]).isLessThan(3 * bytes[2]);
    assertThat(claim.check(modules, fact -> {})).isEqualTo(Verdict.BROKEN);
  }
}
