package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;
import static fleetwarm.hotspot.wire.StubCrypto.PIECE_BYTES;
import static fleetwarm.protocol.Crypto.BLOCK_BYTES;
import static fleetwarm.protocol.Crypto.FIRST_COUNTER;
import static fleetwarm.protocol.Crypto.TAG_BYTES;
import static fleetwarm.protocol.Crypto.counter;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Crypto;
import jdk.internal.misc.Unsafe;
import org.jspecify.annotations.Nullable;

/** GCM, put together from the VM's counter mode and GHASH as NIST's SP 800-38D says. */
final class StubAes implements Crypto.Aes {
  // The places in the native memory that each operation has to itself.
  private static final int COUNTER = 0;
  private static final int PAD = 16;
  private static final int HASH = 48;
  private static final int HASH_TABLE = 64;
  private static final int ROUND_KEYS = 512;
  private static final int DATA = 1_024;
  private static final int SLACK_BYTES = 256;

  private static final int TAG_COUNTER = FIRST_COUNTER - 1;

  private final CryptoStubs stubs;
  private final int[] roundKeys;

  StubAes(CryptoStubs stubs, int[] roundKeys) {
    this.stubs = stubs;
    this.roundKeys = roundKeys;
  }

  /** A block's encryption is the key stream that it gives as a counter. */
  @Override
  public byte[] encryptBlocks(byte[] blocks) {
    byte[] encrypted = new byte[blocks.length];
    long work = allocate(BLOCK_BYTES);
    try {
      for (int at = 0; at < blocks.length; at += BLOCK_BYTES) {
        setCounter(work, blocks, at);
        crypt(work, encrypted, at, encrypted, at, BLOCK_BYTES);
      }
      return encrypted;
    } finally {
      UNSAFE.freeMemory(work);
    }
  }

  @Override
  public void seal(byte[] nonce, byte[] context, byte[] plain, byte[] frame, int at) {
    long work = allocate(Math.max(context.length, plain.length));
    try {
      setCounter(work, counter(nonce, FIRST_COUNTER), 0);
      crypt(work, plain, 0, frame, at, plain.length);
      byte[] tag = tag(work, nonce, context, frame, at, plain.length);
      System.arraycopy(tag, 0, frame, at + plain.length, TAG_BYTES);
    } finally {
      UNSAFE.freeMemory(work);
    }
  }

  @Override
  public byte @Nullable [] open(byte[] nonce, byte[] context, byte[] frame, int at) {
    int length = frame.length - at - TAG_BYTES;
    long work = allocate(Math.max(context.length, length));
    try {
      if (!Crypto.isEqual(tag(work, nonce, context, frame, at, length), frame, at + length)) {
        return null;
      }
      byte[] plain = new byte[length];
      setCounter(work, counter(nonce, FIRST_COUNTER), 0);
      crypt(work, frame, at, plain, 0, length);
      return plain;
    } finally {
      UNSAFE.freeMemory(work);
    }
  }

  @Override
  public void decryptUnchecked(byte[] nonce, byte[] frame, int at, int length) {
    long work = allocate(length);
    try {
      setCounter(work, counter(nonce, FIRST_COUNTER), 0);
      crypt(work, frame, at, frame, at, length);
    } finally {
      UNSAFE.freeMemory(work);
    }
  }

  private long allocate(int dataBytes) {
    long work = UNSAFE.allocateMemory(DATA + Math.min(dataBytes, PIECE_BYTES) + SLACK_BYTES);
    UNSAFE.setMemory(work, ROUND_KEYS, (byte) 0);
    // The stub reads the array's length, wherever this JVM's layout has that.
    long header = Unsafe.ARRAY_INT_BASE_OFFSET;
    long bytes = header + (long) roundKeys.length * Integer.BYTES;
    UNSAFE.copyMemory(roundKeys, 0, null, work + ROUND_KEYS - header, bytes);
    return work;
  }

  private static void setCounter(long work, byte[] blocks, int at) {
    Raw.write(work + COUNTER, blocks, at, BLOCK_BYTES);
    UNSAFE.putInt(work + PAD + CryptoStubs.USED_BEHIND_PAD, BLOCK_BYTES);
  }

  private void crypt(long work, byte[] from, int fromAt, byte[] to, int toAt, int length) {
    for (int done = 0; done < length; done += PIECE_BYTES) {
      int count = Math.min(PIECE_BYTES, length - done);
      Raw.write(work + DATA, from, fromAt + done, count);
      stubs.crypt(work + DATA, count, work + ROUND_KEYS, work + COUNTER, work + PAD);
      Raw.read(work + DATA, to, toAt + done, count);
    }
  }

  private byte[] tag(long work, byte[] nonce, byte[] context, byte[] frame, int at, int length) {
    byte[] block = new byte[BLOCK_BYTES];
    Raw.write(work + HASH_TABLE, encryptBlocks(block), 0, BLOCK_BYTES);
    reverseHalves(work + HASH_TABLE);
    hash(work, context, 0, context.length);
    hash(work, frame, at, length);
    UNSAFE.putLong(work + DATA, (long) context.length * Byte.SIZE);
    UNSAFE.putLong(work + DATA + Long.BYTES, (long) length * Byte.SIZE);
    reverseHalves(work + DATA);
    stubs.ghash(work + HASH, work + HASH_TABLE, work + DATA, 1);
    reverseHalves(work + HASH);
    Raw.read(work + HASH, block, 0, BLOCK_BYTES);
    setCounter(work, counter(nonce, TAG_COUNTER), 0);
    crypt(work, block, 0, block, 0, BLOCK_BYTES);
    return block;
  }

  /** Fills the last block up with zeros. */
  private void hash(long work, byte[] bytes, int at, int length) {
    for (int done = 0; done < length; done += PIECE_BYTES) {
      int count = Math.min(PIECE_BYTES, length - done);
      Raw.write(work + DATA, bytes, at + done, count);
      UNSAFE.setMemory(work + DATA + count, BLOCK_BYTES, (byte) 0);
      stubs.ghash(work + HASH, work + HASH_TABLE, work + DATA, Math.ceilDiv(count, BLOCK_BYTES));
    }
  }

  /** GCM's numbers are big-endian, and the stub holds a block as two of the machine's. */
  private static void reverseHalves(long block) {
    UNSAFE.putLong(block, Long.reverseBytes(Raw.word(block)));
    UNSAFE.putLong(block + Long.BYTES, Long.reverseBytes(Raw.word(block + Long.BYTES)));
  }
}
