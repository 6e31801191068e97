package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.vm.Digest;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;

/**
 * Tells builds of a 64-bit ELF library apart, by what survives stripping: the id that the linker
 * gave it, and the sizes of its segments in memory, since not every vendor's has an id.
 */
final class BuildId {
  private static final int PT_LOAD = 1;
  private static final int PT_NOTE = 4;
  private static final int NT_GNU_BUILD_ID = 3;
  private static final int NOTE_HEAD = 12;

  private BuildId() {}

  static long of(File library) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(library, "r")) {
      Bytes head = Bytes.read(file, 0, 64);
      int entrySize = head.u2(54);
      Bytes segments = Bytes.read(file, head.u8(32), (long) entrySize * head.u2(56));
      long digest = 0;
      for (int at = 0; at < segments.length(); at += entrySize) {
        if (segments.u4(at) == PT_LOAD) {
          digest = Digest.mix(digest, segments.u8(at + 40));
        } else if (segments.u4(at) == PT_NOTE) {
          digest = addId(digest, Bytes.read(file, segments.u8(at + 8), segments.u8(at + 32)));
        }
      }
      return digest;
    }
  }

  private static long addId(long start, Bytes notes) {
    long digest = start;
    for (int at = 0; at + NOTE_HEAD <= notes.length(); ) {
      int body = at + NOTE_HEAD + padded(notes.u4(at));
      int end = body + padded(notes.u4(at + 4));
      for (int i = body; notes.u4(at + 8) == NT_GNU_BUILD_ID && i < end; i += 4) {
        digest = Digest.mix(digest, notes.u4(i));
      }
      at = end;
    }
    return digest;
  }

  private static int padded(long length) {
    return (int) (length + 3) & ~3;
  }
}
