package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A seeder's word that its release also has the code of a {@link Strays stray}. The fingerprint
 * lacks that code, so only a JVM that has the same may use the build's entries.
 *
 * @param landmark the index of the one of {@link Launch#landmarks} that lies nearest to the stray,
 *     since a release may be installed in any folder
 * @param way from there to the stray's jar, folder or source
 */
public record Proviso(int landmark, String way, Hash digest) {
  /** Null if the file was not there at the start, so that no instance could compare its own. */
  static @Nullable Proviso on(File stray, Launch launch) throws IOException {
    Code code = read(stray, launch);
    if (!stray.exists() || code.changedFile() != null) {
      return null;
    }
    String path = Declared.absolute(stray).getPath().concat("/");
    List<File> landmarks = launch.landmarks();
    Proviso nearest = new Proviso(0, path, code.digest());
    int mostShared = 1;
    for (int i = 1; i < landmarks.size(); i++) {
      String up = "";
      for (File step = landmarks.get(i); step != null; step = step.getParentFile()) {
        String shared = step.getPath().concat("/");
        if (path.startsWith(shared) && shared.length() > mostShared) {
          mostShared = shared.length();
          nearest = new Proviso(i, up.concat(path.substring(mostShared)), code.digest());
        }
        up = up.concat("../");
      }
    }
    return nearest;
  }

  public static Proviso decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Proviso(in.u8(), in.string(), Hash.read(in));
  }

  public byte[] encode() {
    return new ByteWriter().u8(landmark).string(way).raw(digest.bytes()).toByteArray();
  }

  /** Why it does not hold for a JVM, and what to do. Null if it holds. */
  @Nullable String objection(Launch launch) {
    File own = new File(way);
    try {
      own = Manifest.withoutDots(new File(launch.landmarks().get(landmark), way));
      if (launch.declared.allows(own) || read(own, launch).digest().equals(digest)) {
        return null;
      }
    } catch (IOException e) {
      // What cannot be read is not known to be the same.
    }
    return ("another release has seeded this build, with other code than " + own)
        + " has here. Add --code for that, or declare it with --plugin-path or --not-code";
  }

  private static Code read(File file, Launch launch) throws IOException {
    Code code = new Code(launch, null);
    if (file.isDirectory()) {
      code.addEntry(file);
    } else {
      code.addTree(file);
    }
    return code;
  }
}
