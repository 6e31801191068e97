package fleetwarm.node.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What restores a few pages of a file that never changes. The pages are dealt to 16 columns in
 * turn. It has each page's checksum and each column's XOR, so it restores one page of each column.
 */
final class Parity {
  private static final int PAGE_BYTES = 4 << 10;
  private static final int COLUMNS = 16;

  private final long fileBytes;
  private final int[] checksums;
  private final byte[][] columns;

  private Parity(long fileBytes) {
    this.fileBytes = fileBytes;
    checksums = new int[Math.toIntExact((fileBytes + PAGE_BYTES - 1) / PAGE_BYTES)];
    columns = new byte[Math.min(COLUMNS, checksums.length)][PAGE_BYTES];
  }

  /** Here and below, the caller is waiting, and each page is a step. */
  static Parity of(Path path, Waits waits) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ)) {
      Parity parity = new Parity(file.size());
      byte[] bytes = new byte[PAGE_BYTES];
      for (int page = 0; page < parity.checksums.length; page++) {
        waits.begin();
        parity.readPage(file, page, bytes);
        parity.checksums[page] = Records.crc(bytes, PAGE_BYTES);
        xor(parity.columns[page % COLUMNS], bytes);
      }
      return parity;
    }
  }

  /** Returns whether any page had changed or was unreadable, and all of those are restored. */
  boolean restore(Path path, Waits waits) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      if (file.size() != fileBytes) {
        return false;
      }
      byte[][] rest = Arrays.stream(columns).map(byte[]::clone).toArray(byte[][]::new);
      Map<Integer, Integer> badByColumn = new HashMap<>();
      byte[] bytes = new byte[PAGE_BYTES];
      for (int page = 0; page < checksums.length; page++) {
        waits.begin();
        if (readsWhole(file, page, bytes)) {
          xor(rest[page % COLUMNS], bytes);
        } else if (badByColumn.put(page % COLUMNS, page) != null) {
          return false;
        }
      }
      for (int page : badByColumn.values()) {
        ByteBuffer restored = ByteBuffer.wrap(rest[page % COLUMNS], 0, lengthOf(page));
        while (restored.hasRemaining()) {
          file.write(restored, (long) page * PAGE_BYTES + restored.position());
        }
      }
      file.force(false);
      return !badByColumn.isEmpty();
    }
  }

  private boolean readsWhole(FileChannel file, int page, byte[] bytes) {
    try {
      readPage(file, page, bytes);
      return Records.crc(bytes, PAGE_BYTES) == checksums[page];
    } catch (IOException badSector) {
      return false;
    }
  }

  private void readPage(FileChannel file, int page, byte[] bytes) throws IOException {
    ByteBuffer into = ByteBuffer.wrap(bytes, 0, lengthOf(page));
    while (into.hasRemaining()) {
      if (file.read(into, (long) page * PAGE_BYTES + into.position()) < 0) {
        throw new EOFException();
      }
    }
    Arrays.fill(bytes, into.position(), PAGE_BYTES, (byte) 0);
  }

  private int lengthOf(int page) {
    return (int) Math.min(PAGE_BYTES, fileBytes - (long) page * PAGE_BYTES);
  }

  private static void xor(byte[] column, byte[] page) {
    for (int i = 0; i < PAGE_BYTES; i++) {
      column[i] ^= page[i];
    }
  }

  /** Null if the file is cut or damaged. */
  static @Nullable Parity read(Path path) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(path));
    int end = in.limit() - Integer.BYTES;
    if (end < Long.BYTES || in.getInt(end) != Records.crc(in.array(), end)) {
      return null;
    }
    Parity parity = new Parity(in.getLong());
    Arrays.setAll(parity.checksums, page -> in.getInt());
    for (byte[] column : parity.columns) {
      in.get(column);
    }
    return parity;
  }

  void write(Path path) throws IOException {
    int end = Long.BYTES + Integer.BYTES * checksums.length + PAGE_BYTES * columns.length;
    ByteBuffer out = ByteBuffer.allocate(end + Integer.BYTES).putLong(fileBytes);
    Arrays.stream(checksums).forEach(out::putInt);
    Arrays.stream(columns).forEach(out::put);
    Files.write(path, out.putInt(Records.crc(out.array(), end)).array());
    for (Path written : List.of(path, path.resolveSibling("."))) {
      try (FileChannel channel = FileChannel.open(written, READ)) {
        channel.force(true);
      }
    }
  }
}
