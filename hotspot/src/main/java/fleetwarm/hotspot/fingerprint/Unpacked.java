package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;

/**
 * Compares a folder with the web archive of its name. Tomcat unpacks the archive if there is no
 * such folder, and else runs what it finds there, whoever has put it there.
 */
final class Unpacked {
  private final Start start;
  private final Coverage packed;
  private final long packedSum;
  private final boolean wasWritten;
  private long foundSum;
  private boolean hasNewFiles;

  Unpacked(File war, Inode folder, Start start) throws IOException {
    this.start = start;
    packed = new Coverage(start);
    wasWritten = start.isSinceStart(folder.changedNs);
    try (CodeFile in = new CodeFile(war)) {
      packedSum = new Jar(war, in, packed).contents();
    }
  }

  /** Tells whether Tomcat has unpacked another archive there, and so will replace the folder. */
  static boolean isStale(File folder, File war) {
    File marker = new File(folder, "META-INF/war-tracker");
    return marker.exists() && marker.lastModified() != war.lastModified();
  }

  /** Tells whether a file with code is the archive's, or is being unpacked from it. */
  boolean accountsFor(File file, Inode inode) throws IOException {
    if (start.isNew(file, inode)) {
      hasNewFiles = true;
      return true;
    }
    try (CodeFile in = new CodeFile(file)) {
      long length = in.length();
      long checksum = in.checksum(0, length);
      boolean isPacked = packed.hasNested(checksum, length);
      foundSum += isPacked ? Coverage.ofContent(checksum, length) : 0;
      return isPacked;
    }
  }

  /** After the walk, a digest of the archive's files that the folder lacks and will not get. */
  long ofMissingFiles() {
    boolean isBeingUnpacked = hasNewFiles || (foundSum == 0 && wasWritten);
    return isBeingUnpacked ? 0 : Long.rotateLeft(packedSum - foundSum, 1);
  }
}
