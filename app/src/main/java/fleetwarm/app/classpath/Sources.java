package fleetwarm.app.classpath;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;

/**
 * A record of what a build was read from, which tells whether a new reading would give the same.
 *
 * <p>A jar counts by its size, its time and its directory, which has every file's CRC: size and
 * time alone would miss a change, as reproducible builds fix the time. A folder has no such
 * directory, so it is read.
 */
final class Sources {
  private final ByteWriter record = new ByteWriter();
  private final byte[] buffer = ClassJar.newBuffer();

  Sources(String classPath) throws IOException {
    List<File> entries = SearchPath.entries(classPath);
    record.bytes(EngineDigest.read()).unsigned(entries.size());
    for (File entry : entries) {
      record.string(entry.getPath());
    }
  }

  /** Whether {@code recorded} is what reading {@code classPath} would record now. */
  static boolean stillAre(byte[] recorded, String classPath) throws IOException {
    Sources now = new Sources(classPath);
    if (!now.isStartOf(recorded)) {
      return false;
    }
    int start = now.record.size();
    ByteReader places = new ByteReader(recorded, start, recorded.length - start);
    while (places.remaining() > 0) {
      now.add(new Place(new File(places.string()), Place.Origin.values()[places.u8()]));
      places.bytes();
    }
    return Arrays.equals(now.toBytes(), recorded);
  }

  /** Call it before the place is read, and for one that holds nothing too: it may later. */
  void add(Place place) throws IOException {
    File file = place.file();
    ByteWriter state = new ByteWriter();
    if (place.isFolder()) {
      state.unsigned(checksumOfFolder(file));
    } else if (place.origin() != Place.Origin.MANIFEST_FOLDER && file.isFile()) {
      // Whole seconds are all that an image's layer keeps.
      state.unsigned(file.length()).signed(file.lastModified() / 1000);
      state.signed(ClassJar.checksumOfDirectory(file, buffer));
    }
    record.string(file.getPath()).u8(place.origin().ordinal()).bytes(state.toByteArray());
  }

  byte[] toBytes() {
    return record.toByteArray();
  }

  private boolean isStartOf(byte[] recorded) {
    return Arrays.equals(toBytes(), Arrays.copyOf(recorded, record.size()))
        && record.size() <= recorded.length;
  }

  private static long checksumOfFolder(File folder) throws IOException {
    CRC32 checksum = new CRC32();
    for (Map.Entry<String, byte[]> file : new TreeMap<>(ClassFolder.read(folder)).entrySet()) {
      checksum.update(new ByteWriter().string(file.getKey()).bytes(file.getValue()).toByteArray());
    }
    return checksum.getValue();
  }
}
