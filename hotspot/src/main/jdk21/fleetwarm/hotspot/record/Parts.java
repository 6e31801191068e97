package fleetwarm.hotspot.record;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Header.Block;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Cuts the block of a new compiled method into the parts of an {@link Image}. */
final class Parts {
  private Parts() {}

  /** The blob has them, but for those that the VM has yet to fill. */
  static void copyTables(Procedure p, Word trace, Word code) {
    Hooks.copy(p, trace, Image.TABLES, code, Word.ZERO);
    p.store(trace, Trace.COPIES + Long.BYTES * Image.SCOPES, Word.ZERO);
  }

  /** The handlers and null checks. No safepoint has come since the code was made. */
  static void copyLateTables(Procedure p, Word trace, Word code) {
    Word start = p.load(code, Block.HANDLERS, 4);
    Hooks.copy(
        p,
        trace,
        Image.SCOPES,
        p.add(code, start),
        p.subtract(p.load(code, Block.TABLES_END, 4), start));
  }

  static boolean arrange(byte[][] parts, long address) {
    byte[] bytes = parts[Image.BLOB];
    ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int relocationsEnd = (int) (block.getLong(Block.RELOCATIONS_END) - address);
    int metadata = block.getInt(Block.METADATA);
    int scopes = (int) (block.getLong(Block.SCOPE_DATA) - address);
    int pcs = block.getInt(Block.PCS);
    int dependencies = block.getInt(Block.DEPENDENCIES);
    int handlers = block.getInt(Block.HANDLERS);
    int nullChecks = block.getInt(Block.NULL_CHECKS);
    int end = block.getInt(Block.TABLES_END);
    block.put(handlers, parts[Image.SCOPES]);
    parts[Image.TABLES] = join(bytes, Header.BYTES, relocationsEnd, metadata, scopes);
    parts[Image.SCOPES] =
        join(
            bytes,
            dependencies,
            handlers,
            nullChecks,
            end,
            handlers,
            nullChecks,
            pcs,
            dependencies,
            scopes,
            pcs);

    int objectBytes = metadata - block.getInt(Header.OBJECTS_OFFSET);
    int beforeHandlers = (handlers - dependencies) + (end - nullChecks);
    Arrays.fill(bytes, Unpublished.CODE_PC_CACHE, Block.PROCESS_FIELDS_END, (byte) 0);
    block.putInt(Header.SIZE, metadata);
    block.putChar(Unpublished.CODE_OOPS_SIZE, (char) objectBytes);
    block.putInt(Header.RELOCATIONS_SIZE, relocationsEnd - Header.BYTES);
    block.putInt(Header.CONSTANTS_OFFSET, (int) (block.getLong(Block.CONSTANTS) - address));
    block.putInt(Header.CODE_OFFSET, (int) (block.getLong(Block.CODE) - address));
    block.putInt(Header.DEPENDENCIES_SIZE, handlers - dependencies);
    block.putInt(Header.HANDLERS_OFFSET, beforeHandlers);
    block.putInt(Header.PCS_OFFSET, end - dependencies);
    block.putInt(Header.SCOPE_DATA_OFFSET, end - pcs);
    for (int entry : Header.ENTRIES) {
      if (block.getLong(entry) != 0) {
        block.putLong(entry, block.getLong(entry) - address);
      }
    }
    parts[Image.BLOB] = Arrays.copyOf(bytes, metadata);
    return objectBytes <= Character.MAX_VALUE && beforeHandlers <= Character.MAX_VALUE;
  }

  /** Takes a start and an end for each range. */
  private static byte[] join(byte[] bytes, int... ranges) {
    ByteBuffer joined = ByteBuffer.allocate(bytes.length);
    for (int i = 0; i < ranges.length; i += 2) {
      joined.put(bytes, ranges[i], ranges[i + 1] - ranges[i]);
    }
    return Arrays.copyOf(joined.array(), joined.position());
  }
}
