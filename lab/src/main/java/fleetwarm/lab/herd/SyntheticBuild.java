package fleetwarm.lab.herd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Routines with the shape of a large service, so that the cache can be loaded without one. */
final class SyntheticBuild {
  static final int ROUTINES = 3_000;

  private static final String NAME_START = "service/rules/Rule";
  private static final String NAME_END = ".apply(J)J";
  private static final int CODE_BYTES = 3_000;
  private static final int IDIOMS = 200;

  /** How many claims a build has, and how they are shared. */
  enum Shape {
    /**
     * The small runtime's: about 4,000 claims each, in 3,000 shared parts. The pack of {@link
     * #ROUTINES} is 3.3 MB.
     */
    SMALL(60_000, 3_000, 60, 67, 10),

    /**
     * The stock JVM's, after a build of payments: 37 claims each, in a part of its own. 4,200 are
     * stored as 26 MB, and their pack is 6.5 MB.
     */
    STOCK(22_000, 0, 37, 1, 4);

    private final int claims;
    private final int sharedParts;
    private final int partClaims;
    private final int routineParts;
    private final int idiomBytes;

    Shape(int claims, int sharedParts, int partClaims, int routineParts, int idiomBytes) {
      this.claims = claims;
      this.sharedParts = sharedParts;
      this.partClaims = partClaims;
      this.routineParts = routineParts;
      this.idiomBytes = idiomBytes;
    }
  }

  private final Shape shape;
  private final List<byte[]> claims = new ArrayList<>();
  private final List<List<byte[]>> parts = new ArrayList<>();
  private final byte[] idioms;

  SyntheticBuild(Shape shape) {
    this.shape = shape;
    Random random = new Random(1);
    idioms = new byte[IDIOMS * shape.idiomBytes];
    random.nextBytes(idioms);
    String method =
        shape == Shape.STOCK
            ? "(Ljava/lang/String;Lservice/model/Account;)Lservice/model/Result;"
            : "";
    for (int i = 0; i < shape.claims; i++) {
      String claim =
          "service/rules/Module" + i / 12 + ".field" + i % 12 + method + "=" + random.nextInt(999);
      claims.add(claim.getBytes(UTF_8));
    }
    for (int i = 0; i < shape.sharedParts; i++) {
      int first = i * (shape.claims - shape.partClaims) / shape.sharedParts;
      parts.add(claims.subList(first, first + shape.partClaims));
    }
  }

  static String name(int routine) {
    return NAME_START + routine + NAME_END;
  }

  static int number(String name) {
    return Integer.parseInt(name, NAME_START.length(), name.length() - NAME_END.length(), 10);
  }

  /** Stock sequences with an operand between, which deflate to a third or half. */
  byte[] code(int routine) {
    Random random = new Random(routine);
    byte[] code = new byte[CODE_BYTES];
    for (int at = 0; at + shape.idiomBytes < code.length; at += shape.idiomBytes + 1) {
      System.arraycopy(
          idioms, random.nextInt(IDIOMS) * shape.idiomBytes, code, at, shape.idiomBytes);
      code[at + shape.idiomBytes] = (byte) random.nextInt();
    }
    return code;
  }

  List<List<byte[]>> parts(int routine) {
    Random random = new Random(~routine);
    List<List<byte[]>> chosen = new ArrayList<>();
    for (int i = 0; i < shape.routineParts; i++) {
      chosen.add(parts.isEmpty() ? ownPart(random) : parts.get(random.nextInt(parts.size())));
    }
    return chosen;
  }

  private List<byte[]> ownPart(Random random) {
    return random.ints(shape.partClaims, 0, claims.size()).sorted().mapToObj(claims::get).toList();
  }
}
