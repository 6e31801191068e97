package fleetwarm.app.classpath;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A build in one file, as a hash table of which nothing is kept in memory.
 *
 * <p>The file is a row of blocks, then a slot for each block with its offset, length and CRC, then
 * the number of blocks. Block 0 has the code's digest, the {@link Sources} and the names {@link
 * ToVerify}. Each other block has the names and bytes of the classes that hash to it, and its CRC
 * covers the code's digest too. So damage is noticed, and so is another build's table that was
 * copied over this one.
 */
final class ClassTable implements Closeable {
  private static final int SLOT_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final byte[] NO_DIGEST = {};

  final byte[] digest;
  final byte[] sources;
  final Set<String> toVerify = new HashSet<>();

  private final RandomAccessFile file;
  private final int blocks;
  private final long slotsStart;

  private ClassTable(RandomAccessFile file) throws IOException {
    this.file = file;
    long slotsEnd = file.length() - Integer.BYTES;
    blocks = read(slotsEnd, Integer.BYTES).getInt();
    slotsStart = slotsEnd - (long) blocks * SLOT_BYTES;
    ByteReader head = readBlock(0, NO_DIGEST);
    digest = head.bytes();
    sources = head.bytes();
    while (head.remaining() > 0) {
      toVerify.add(head.string());
    }
  }

  /** The file stays open, so that it may be replaced or deleted under a running instance. */
  static ClassTable open(File table) throws IOException {
    RandomAccessFile file = new RandomAccessFile(table, "r");
    try {
      return new ClassTable(file);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  static void write(BuildClasses build, byte[] sources, OutputStream out) throws IOException {
    byte[] digest = build.codeDigest();
    Set<String> names = build.names();
    int blocks = 2 * names.size() + 2;
    Map<Integer, List<String>> namesByBlock = new HashMap<>();
    for (String name : names) {
      namesByBlock.computeIfAbsent(blockOf(name, blocks), block -> new ArrayList<>()).add(name);
    }
    ByteBuffer slots = ByteBuffer.allocate(blocks * SLOT_BYTES + Integer.BYTES);
    long offset = 0;
    for (int index = 0; index < blocks; index++) {
      ByteWriter block = new ByteWriter();
      if (index == 0) {
        block.bytes(digest).bytes(sources);
        ToVerify.in(build).forEach(block::string);
      }
      for (String name : namesByBlock.getOrDefault(index, List.of())) {
        block.string(name).bytes(Objects.requireNonNull(build.classBytes(name)));
      }
      byte[] bytes = block.toByteArray();
      out.write(bytes);
      slots.putLong(offset).putInt(bytes.length);
      slots.putInt(checksum(index, index == 0 ? NO_DIGEST : digest, bytes));
      offset += bytes.length;
    }
    out.write(slots.putInt(blocks).array());
  }

  byte @Nullable [] classBytes(String internalName) throws IOException {
    ByteReader block = readBlock(blockOf(internalName, blocks), digest);
    while (block.remaining() > 0) {
      if (block.string().equals(internalName)) {
        return block.bytes();
      }
      block.skip(block.count());
    }
    return null;
  }

  long blockBytes() {
    return slotsStart;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static int blockOf(String name, int blocks) {
    return 1 + Math.floorMod(name.hashCode(), blocks - 1);
  }

  private ByteReader readBlock(int index, byte[] salt) throws IOException {
    ByteBuffer slot = read(slotsStart + (long) index * SLOT_BYTES, SLOT_BYTES);
    byte[] bytes = read(slot.getLong(), slot.getInt()).array();
    if (slot.getInt() != checksum(index, salt, bytes)) {
      throw damaged();
    }
    return new ByteReader(bytes);
  }

  private ByteBuffer read(long offset, int length) throws IOException {
    if (offset < 0 || length < 0 || offset > file.length() - length) {
      throw damaged();
    }
    byte[] bytes = new byte[length];
    file.seek(offset);
    file.readFully(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private static int checksum(int index, byte[] salt, byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(new ByteWriter().unsigned(index).raw(salt).toByteArray());
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static IOException damaged() {
    return new IOException("it is damaged");
  }
}
