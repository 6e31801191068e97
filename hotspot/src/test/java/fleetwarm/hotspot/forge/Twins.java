package fleetwarm.hotspot.forge;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.machine.VmTables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Compares the entries of two seeders, with a line for each routine that both have: a verdict, a
 * colon and the routine. Arguments: CACHE FINGERPRINT FINGERPRINT.
 */
public final class Twins {
  private static final int MAX_TEXT = 400;
  private static final int HANDLER_BYTES = 12;
  private static final int STATES_OFFSET = (int) VmTables.offset("nmethod::_scopes_data_offset");

  private static final int MOST_MOVED_BYTES = 8;

  private Twins() {}

  public static void main(String[] arguments) throws Exception {
    Map<String, Copy> others = Pack.latest(arguments[0], arguments[2]);
    for (Copy one : Pack.latest(arguments[0], arguments[1]).values()) {
      Copy other = others.get(one.routine);
      if (other != null) {
        one.sortDependencies();
        other.sortDependencies();
        String verdict = verdict(one, other);
        String where = verdict.equals("other tables") ? differences(one.image, other.image) : "";
        System.out.println(verdict + ": " + one.routine + where);
      }
    }
  }

  private static String verdict(Copy one, Copy other) {
    if (hasStalePadding(one.image) || hasStalePadding(other.image)) {
      return "other tables";
    }
    if (!one.claims().equals(other.claims())) {
      return "other claims";
    }
    if (!one.patchesInWords().equals(other.patchesInWords())
        || !Arrays.equals(one.image.sizes(), other.image.sizes())
        || !shapeOf(one.image).equals(shapeOf(other.image))) {
      return "other shape";
    }
    if (!codeOf(one.image).equals(codeOf(other.image))) {
      return "other code";
    }
    if (Arrays.equals(one.image.body(), other.image.body())) {
      return "equal";
    }
    // Two blocks that are alike may change places, which only swaps items in the tables. An
    // unpatched value or stale memory would bring other bytes.
    byte[] mine = one.image.body();
    byte[] theirs = other.image.body();
    long moved = IntStream.range(0, mine.length).filter(i -> mine[i] != theirs[i]).count();
    return moved <= MOST_MOVED_BYTES && Arrays.equals(sorted(one.image), sorted(other.image))
        ? "swapped"
        : "other tables";
  }

  private static byte[] sorted(Image image) {
    byte[] bytes = image.body().clone();
    Arrays.sort(bytes);
    return bytes;
  }

  private static String differences(Image one, Image other) {
    int states = one.start(Image.SCOPES) + bodyOf(one).getInt(STATES_OFFSET);
    StringBuilder text =
        new StringBuilder(
            ", with states from " + states + " and maps from " + one.start(Image.MAPS));
    for (int at = 0; at < Math.min(one.body().length, other.body().length); at++) {
      if (one.body()[at] != other.body()[at] && text.length() < MAX_TEXT) {
        text.append(" %d:%02x/%02x".formatted(at, one.body()[at], other.body()[at]));
      }
    }
    return text.toString();
  }

  /** This comes from C2's own memory, which often holds the same in two processes. */
  private static boolean hasStalePadding(Image image) {
    ByteBuffer body = bodyOf(image);
    int end = body.getInt(Header.PCS_OFFSET);
    return (end - body.getChar(Header.HANDLERS_OFFSET)) % HANDLER_BYTES != 0
        && body.getInt(image.start(Image.SCOPES) + end - Integer.BYTES) != 0;
  }

  /** Where the code has its relocations, handlers and safepoints, without the padding between. */
  private static List<ByteBuffer> shapeOf(Image image) {
    ByteBuffer body = bodyOf(image);
    int scopes = image.start(Image.SCOPES);
    int handlers = body.getChar(Header.HANDLERS_OFFSET);
    int safepoints = body.getInt(Header.PCS_OFFSET);
    return List.of(
        body.slice(image.start(Image.TABLES), body.getInt(Header.RELOCATIONS_SIZE)),
        body.slice(scopes + handlers, (safepoints - handlers) / HANDLER_BYTES * HANDLER_BYTES),
        body.slice(scopes + safepoints, body.getInt(STATES_OFFSET) - safepoints));
  }

  private static ByteBuffer codeOf(Image image) {
    ByteBuffer body = bodyOf(image);
    int start = body.getInt(Header.CONSTANTS_OFFSET);
    return body.slice(start, body.getInt(Header.OBJECTS_OFFSET) - start);
  }

  private static ByteBuffer bodyOf(Image image) {
    return ByteBuffer.wrap(image.body()).order(LITTLE_ENDIAN);
  }
}
