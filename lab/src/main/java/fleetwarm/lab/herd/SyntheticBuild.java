package fleetwarm.lab.herd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Routines with the shape of a large service, so that the cache can be loaded without running one:
 * 3 KB of code and about 4,000 claims each, in 3,000 shared parts over 60,000 distinct claims. The
 * pack of {@link #ROUTINES} of them is 3.3 MB.
 */
final class SyntheticBuild {
  static final int ROUTINES = 3_000;

  private static final String NAME_START = "service/rules/Rule";
  private static final String NAME_END = ".apply(J)J";
  private static final int CLAIMS = 60_000;
  private static final int PARTS = 3_000;
  private static final int PART_CLAIMS = 60;
  private static final int ROUTINE_PARTS = 67;
  private static final int CODE_BYTES = 3_000;
  private static final int IDIOMS = 200;
  private static final int IDIOM_BYTES = 10;

  private final List<List<byte[]>> parts = new ArrayList<>();
  private final byte[] idioms = new byte[IDIOMS * IDIOM_BYTES];

  SyntheticBuild() {
    Random random = new Random(1);
    random.nextBytes(idioms);
    List<byte[]> claims = new ArrayList<>();
    for (int i = 0; i < CLAIMS; i++) {
      String claim =
          "service/rules/Module" + i / 12 + ".field" + i % 12 + "=" + random.nextInt(999);
      claims.add(claim.getBytes(UTF_8));
    }
    for (int i = 0; i < PARTS; i++) {
      int first = i * (CLAIMS - PART_CLAIMS) / PARTS;
      parts.add(claims.subList(first, first + PART_CLAIMS));
    }
  }

  static String name(int routine) {
    return NAME_START + routine + NAME_END;
  }

  static int number(String name) {
    return Integer.parseInt(name, NAME_START.length(), name.length() - NAME_END.length(), 10);
  }

  /** Stock sequences with an operand between, which deflate to about a third. */
  byte[] code(int routine) {
    Random random = new Random(routine);
    byte[] code = new byte[CODE_BYTES];
    for (int at = 0; at + IDIOM_BYTES < code.length; at += IDIOM_BYTES + 1) {
      System.arraycopy(idioms, random.nextInt(IDIOMS) * IDIOM_BYTES, code, at, IDIOM_BYTES);
      code[at + IDIOM_BYTES] = (byte) random.nextInt();
    }
    return code;
  }

  List<List<byte[]>> parts(int routine) {
    Random random = new Random(~routine);
    List<List<byte[]>> chosen = new ArrayList<>();
    for (int i = 0; i < ROUTINE_PARTS; i++) {
      chosen.add(parts.get(random.nextInt(PARTS)));
    }
    return chosen;
  }
}
