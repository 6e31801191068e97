package fleetwarm.protocol;

/**
 * A routine's code or one {@link PartChunk}, with the hash that names it. Never change the bytes.
 */
public record Chunk(Hash hash, byte[] bytes) {
  public static Chunk of(byte[] bytes) {
    Limits.check("a chunk's size", bytes.length, Limits.CHUNK_BYTES);
    return new Chunk(Hash.of(bytes), bytes);
  }
}
