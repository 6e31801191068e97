package fleetwarm.hotspot.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.Symbols.Symbol;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * C2 can look into an object, and put an address into code, without a trace in its record. A JDK in
 * which another function does so needs a review before its code is shared.
 */
class UnrecordedWaysTest {
  private static final int CALL = 0xE8;
  private static final int JUMP = 0xE9;
  private static final int FAR_BRANCH = 0x800F;
  private static final Pattern LENGTH = Pattern.compile("\\d+");

  @ParameterizedTest
  @CsvSource({
    "_ZNK8ciObject7get_oopEv, callers-of-get-oop.txt",
    "_ZN10TypeRawPtr4makeEPh, callers-of-raw-pointer.txt"
  })
  void callers_haveBeenReviewed(String function, String list) throws IOException {
    Set<String> callers = callersOf(Libjvm.symbol(function));

    assertThat(callers).hasSizeGreaterThan(5).isSubsetOf(reviewed(list).keySet());
    assertThat(reviewed(list).values()).noneMatch(String::isBlank);
  }

  private static Set<String> callersOf(long callee) {
    Set<String> callers = new TreeSet<>();
    for (Symbol caller : Symbols.functions()) {
      for (long next = caller.address() + 5; next <= caller.address() + caller.size(); next++) {
        if (next + Raw.i4(next - 4) == callee && isBranch(next)) {
          callers.add(plainName(caller.name()));
        }
      }
    }
    return callers;
  }

  private static boolean isBranch(long next) {
    int opcode = Raw.u1(next - 5);
    return opcode == CALL || opcode == JUMP || (Raw.u2(next - 6) & 0xF0FF) == FAR_BRANCH;
  }

  /** The class and the function of a mangled name. Parameters and suffixes differ by compiler. */
  private static String plainName(String mangled) {
    Matcher length = LENGTH.matcher(mangled);
    if (!mangled.startsWith("_Z") || !length.find()) {
      return mangled;
    }
    int end = length.end() + Integer.parseInt(length.group());
    String first = mangled.substring(length.end(), end);
    if (!mangled.startsWith("_ZN")) {
      return first;
    }
    return length.region(end, mangled.length()).lookingAt()
        ? first
            + "::"
            + mangled.substring(length.end(), length.end() + Integer.parseInt(length.group()))
        : first + "::" + first;
  }

  /** Each line has a function, and what covers it. */
  private static Map<String, String> reviewed(String list) throws IOException {
    Map<String, String> reasons = new TreeMap<>();
    try (InputStream in = UnrecordedWaysTest.class.getResourceAsStream("/record/" + list)) {
      new String(Objects.requireNonNull(in).readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(line -> (line + " ").split(" ", 2))
          .forEach(words -> reasons.put(words[0], words[1]));
    }
    return reasons;
  }
}
