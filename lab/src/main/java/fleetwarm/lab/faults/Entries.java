package fleetwarm.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * The made-up entries of a run. An entry's number fixes its build, its routine and all its bytes,
 * so a client can tell which entry it got and whether it is whole. All builds use the same routine
 * names and share some parts, as real builds do.
 */
final class Entries {
  static final int BUILDS = 3;

  /** This build is retired again and again while it is in use. */
  static final int RETIRED_BUILD = 2;

  /** Few enough that a pack holds them all. */
  private static final int VARIANTS = 2;

  private static final int ENTRIES_TO_A_SHARED_PART = 60;
  private static final int CLAIMS_IN_A_PART = 12;
  private static final int MOST_CODE_BYTES = 2_000;

  /** Keeps runs against one cluster apart. */
  private final String salt = UUID.randomUUID().toString();

  static int number(int build, int serial) {
    return serial * BUILDS + build;
  }

  static int build(int entry) {
    return entry % BUILDS;
  }

  static String routine(int entry) {
    return "routine-" + entry / (BUILDS * VARIANTS);
  }

  /** All entries of {@code build} for the routine of {@code entry}. */
  static List<Integer> variants(int build, int entry) {
    int first = entry / (BUILDS * VARIANTS) * VARIANTS;
    return List.of(number(build, first), number(build, first + 1));
  }

  static byte[] code(int entry) {
    Random random = new Random(entry);
    byte[] code = new byte[Integer.BYTES + random.nextInt(MOST_CODE_BYTES)];
    random.nextBytes(code);
    return ByteBuffer.wrap(code).putInt(entry).array();
  }

  static List<List<byte[]>> parts(int entry) {
    return List.of(part("all"), part("some " + entry / ENTRIES_TO_A_SHARED_PART), part("" + entry));
  }

  /** The entry's number, or {@link Event#GARBLED}. */
  static int identify(Received received) {
    byte[] code = rest(received.code());
    int entry = code.length < Integer.BYTES ? Event.GARBLED : ByteBuffer.wrap(code).getInt();
    List<String> claims = new ArrayList<>();
    for (int part : received.parts()) {
      for (int claim : received.catalog().part(part)) {
        claims.add(new String(rest(received.catalog().claim(claim)), UTF_8));
      }
    }
    claims.sort(null);
    boolean whole =
        entry >= 0
            && received.routine().equals(routine(entry))
            && Arrays.equals(code, code(entry))
            && claims.equals(sortedClaims(entry));
    return whole ? entry : Event.GARBLED;
  }

  Hash fingerprint(int build) {
    return Hash.of((salt + build).getBytes(UTF_8));
  }

  private static List<String> sortedClaims(int entry) {
    return parts(entry).stream()
        .flatMap(List::stream)
        .map(claim -> new String(claim, UTF_8))
        .sorted()
        .toList();
  }

  private static List<byte[]> part(String subject) {
    List<byte[]> claims = new ArrayList<>();
    for (int claim = 0; claim < CLAIMS_IN_A_PART; claim++) {
      claims.add(("claim of " + subject + " #" + claim).getBytes(UTF_8));
    }
    return claims;
  }

  private static byte[] rest(ByteReader in) {
    return in.raw(in.remaining());
  }
}
