package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/**
 * The bytes of one chunked HTTP body. A read that times out loses nothing, and none reads past the
 * body's end.
 */
final class ChunkedInput extends InputStream {
  private static final int MAX_LINE_CHARS = 1_024;

  private final InputStream in;
  private final StringBuilder line = new StringBuilder();
  private int chunkLeft;
  private boolean isAfterLastChunk;
  private boolean hasEnded;

  ChunkedInput(InputStream in) {
    this.in = in;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    while (chunkLeft == 0 && !hasEnded) {
      takeLine();
    }
    if (hasEnded) {
      return -1;
    }
    int count = unlessCut(in.read(bytes, offset, Math.min(length, chunkLeft)));
    chunkLeft -= count;
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  /** Takes a chunk's size, the line break after its bytes, a trailer, or the empty last line. */
  private void takeLine() throws IOException {
    for (int next = unlessCut(in.read()); next != '\n'; next = unlessCut(in.read())) {
      if (line.append((char) next).length() > MAX_LINE_CHARS) {
        throw new MalformedException("a line between the answer's chunks is longer than 1 KiB");
      }
    }
    String text = line.toString().strip();
    line.setLength(0);
    if (isAfterLastChunk) {
      hasEnded = text.isEmpty();
    } else if (!text.isEmpty()) {
      chunkLeft = size(text.split(";", -1)[0].strip());
      isAfterLastChunk = chunkLeft == 0;
    }
  }

  private static int size(String hex) {
    try {
      return Math.toIntExact(Integer.toUnsignedLong(Integer.parseUnsignedInt(hex, 16)));
    } catch (NumberFormatException | ArithmeticException e) {
      throw new MalformedException("a chunk of the answer has no valid size");
    }
  }

  private static int unlessCut(int read) throws EOFException {
    if (read < 0) {
      throw new EOFException("the connection ended in the middle of an answer");
    }
    return read;
  }
}
