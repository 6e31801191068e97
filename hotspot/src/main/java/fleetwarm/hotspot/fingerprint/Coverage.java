package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.vm.Digest;
import java.io.File;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * The files that a fingerprint covers. Only classes from these are the build's, and only they may
 * travel. They are known by their content, so a container may unpack or copy them to any place, and
 * no file that is written later can pass for one.
 */
public final class Coverage {
  private final Start start;
  private long[] contents = new long[1024];
  private int count;
  private boolean isSorted;
  private boolean hasImage;

  Coverage(Start start) {
    this.start = start;
  }

  /** What a file with this checksum and size adds to a digest. */
  static long ofContent(long crc, long size) {
    return Digest.mix(crc << 32, size);
  }

  /** A class path's folder holds the service's data too, so there a class has just one place. */
  static long atPlace(long content, String entry) {
    return Digest.mix(content, entry.hashCode());
  }

  void add(long content) {
    if (count == contents.length) {
      contents = Arrays.copyOf(contents, count + count / 2);
    }
    contents[count++] = content;
  }

  void addImage() {
    hasImage = true;
  }

  /** Takes the path at which a loader has found it, such as {@code shop/Cart.class}. */
  public boolean hasClass(String entry, byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    long content = ofContent(checksum.getValue(), bytes.length);
    return has(content) || has(atPlace(content, entry));
  }

  /** Tells whether a jar lay in a covered archive, as a WAR's libraries do. */
  public boolean hasNested(long crc, long size) {
    return has(ofContent(crc, size));
  }

  /** Of the runtime image. */
  public boolean hasModule(String name) {
    return hasImage || JdkModules.has(name);
  }

  /** Tells whether {@code --code} could have covered a file: it was there at the start. */
  public boolean couldHave(File file) {
    Inode inode = Inode.of(file);
    return inode != null && !start.isNew(file, inode);
  }

  private boolean has(long content) {
    if (!isSorted) {
      Arrays.sort(contents, 0, count);
      isSorted = true;
    }
    return Arrays.binarySearch(contents, 0, count, content) >= 0;
  }
}
