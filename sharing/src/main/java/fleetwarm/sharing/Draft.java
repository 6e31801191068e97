package fleetwarm.sharing;

import fleetwarm.codec.ByteWriter;
import java.util.List;

/**
 * Code that was compiled here, on its way to the cache. It is encoded only if it is sent.
 *
 * @param hotness hotter routines come first in a pack
 * @param grade see {@link Grade}
 */
public record Draft(String routine, long hotness, int grade, Content code) {
  /** What an entry is made of. The transport's thread reads it. */
  public interface Content {
    /** The bytes that other instances get from {@link Candidate#code}. */
    byte[] encode();

    /** The encoded claims, part by part. */
    List<List<byte[]>> parts();

    /** The heap that only the draft keeps in use. A transport may refuse drafts past its bound. */
    default int heldBytes() {
      return 0;
    }
  }

  /** The entry's code chunk: the grade in one byte, and then the runtime's own bytes. */
  public byte[] payload() {
    return new ByteWriter().u8(grade).raw(code.encode()).toByteArray();
  }

  public List<List<byte[]>> parts() {
    return code.parts();
  }
}
