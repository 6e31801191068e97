package fleetwarm.hotspot.aot;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file as entries. It is deflated and cut into pieces, whose routines are "SUM/NUMBER". One more
 * entry, its contents, is called "SUM/of/COUNT".
 */
final class Pieces {
  /** So a file may have 256 MiB once it is deflated. */
  static final int MOST = 256;

  private static final int BYTES = 1 << 20;
  private static final String OF = "/of/";

  /** The pieces of one file, in order. */
  record Whole(String sum, List<byte[]> pieces) {
    void write(Path file) throws IOException {
      List<InputStream> streams = new ArrayList<>();
      pieces.forEach(piece -> streams.add(new ByteArrayInputStream(piece)));
      var joined = new SequenceInputStream(Collections.enumeration(streams));
      Inflater inflater = new Inflater();
      try (InputStream in = new InflaterInputStream(joined, inflater, BYTES);
          OutputStream out = Files.newOutputStream(file)) {
        byte[] buffer = new byte[BYTES];
        for (int length = in.read(buffer); length > 0; length = in.read(buffer)) {
          out.write(buffer, 0, length);
        }
      } finally {
        inflater.end();
      }
    }
  }

  private Pieces() {}

  static String name(String sum, int number) {
    return sum + "/" + number;
  }

  static String contents(String sum, int count) {
    return sum + OF + count;
  }

  static List<byte[]> cut(Path file) throws IOException {
    var deflated = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(deflated)) {
      Files.copy(file, out);
    }
    if (deflated.size() > MOST * BYTES) {
      throw new IOException("it has over " + MOST + " MiB when it is deflated");
    }
    byte[] all = deflated.toByteArray();
    List<byte[]> pieces = new ArrayList<>();
    for (int from = 0; from < all.length; from += BYTES) {
      pieces.add(Arrays.copyOfRange(all, from, Math.min(all.length, from + BYTES)));
    }
    return pieces;
  }

  /** Of entries by their routines, a file that has its contents and all its pieces; or null. */
  static @Nullable Whole findWhole(Map<String, byte[]> entries) {
    for (String routine : entries.keySet()) {
      String[] parts = routine.split(OF, -1);
      if (parts.length == 2 && parts[1].matches("[0-9]{1,3}")) {
        List<byte[]> pieces = new ArrayList<>();
        for (int i = 0; i < Integer.parseInt(parts[1]); i++) {
          pieces.add(entries.get(name(parts[0], i)));
        }
        if (!pieces.contains(null)) {
          return new Whole(parts[0], pieces);
        }
      }
    }
    return null;
  }
}
