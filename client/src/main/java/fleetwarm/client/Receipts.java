package fleetwarm.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.protocol.Hash;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * With {@code -Dfleetwarm.receipts=FILE}, appends a line for each saved publish: its build's
 * fingerprint and its name. An audit can then ask the cache for each. It is off since the file
 * grows for ever, and the publisher would wait for a disk. Turn it on only for such an audit, as
 * the lab does: see journal/rollouts.md.
 */
final class Receipts {
  private Receipts() {}

  static void note(Hash fingerprint, List<Publication> saved) {
    String file = System.getProperty("fleetwarm.receipts");
    if (file == null) {
      return;
    }
    StringBuilder lines = new StringBuilder();
    for (Publication publication : saved) {
      lines.append(fingerprint).append(' ').append(publication.entry().name()).append('\n');
    }
    try (OutputStream out = new FileOutputStream(file, true)) {
      out.write(lines.toString().getBytes(US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
