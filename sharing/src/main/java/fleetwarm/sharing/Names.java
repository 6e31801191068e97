package fleetwarm.sharing;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Lookup;
import fleetwarm.codec.Memory;
import java.nio.ByteBuffer;

/** Numbers the names of routines from 0, for good. */
final class Names extends Lookup<ByteReader> {
  /** Starts a name that UTF-8 would confuse with others, because it has an unpaired surrogate. */
  private static final byte CHARS_FOLLOW = (byte) 0xFF;

  /** What a routine takes in all tables beside its name. */
  private static final int ROUTINE_BYTES = 64;

  private final Blocks texts;
  private final Ints blocks;
  private long heldBytes;

  Names(Memory memory) {
    super(memory);
    texts = memory.newBlocks();
    blocks = memory.newInts();
  }

  static ByteReader encode(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    if (!name.equals(new String(bytes, UTF_8))) {
      ByteBuffer chars = ByteBuffer.allocate(1 + Character.BYTES * name.length());
      chars.put(CHARS_FOLLOW).asCharBuffer().put(name);
      bytes = chars.array();
    }
    return new ByteReader(bytes);
  }

  static String decode(ByteReader text) {
    int length = text.remaining();
    int start = text.skip(0);
    return length > 0 && text.buffer()[start] == CHARS_FOLLOW
        ? ByteBuffer.wrap(text.buffer(), start + 1, length - 1).asCharBuffer().toString()
        : new String(text.buffer(), start, length, UTF_8);
  }

  long heldBytes() {
    return heldBytes;
  }

  String name(int routine) {
    return decode(texts.read(blocks.get(routine)));
  }

  /** Returns {@link #ABSENT} for a name that has no number. */
  int find(ByteReader text) {
    return find(text.hashOfRest(), text);
  }

  /** Numbers a name that has no number. */
  int add(ByteReader text) {
    int routine = size();
    int hash = text.hashOfRest();
    heldBytes += ROUTINE_BYTES + text.remaining();
    blocks.set(routine, texts.put(text));
    add(hash);
    return routine;
  }

  @Override
  protected boolean has(int routine, ByteReader text) {
    return texts.read(blocks.get(routine)).hasSameRest(text);
  }
}
