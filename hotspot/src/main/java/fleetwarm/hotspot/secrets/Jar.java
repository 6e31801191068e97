package fleetwarm.hotspot.secrets;

import fleetwarm.codec.zip.Entries;
import fleetwarm.codec.zip.Source;
import fleetwarm.codec.zip.Zip;
import fleetwarm.hotspot.fingerprint.Coverage;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a jar's entries by name, at eight bytes of heap an entry. */
final class Jar {
  private static final String VERSIONS = "META-INF/versions/";
  private static final String HIDDEN_CLASS = ".classdata";
  private static final int PIECE_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 256;

  private final Zip zip;

  /** Where the directory lists each entry, plus 1, by the hash of its name. 0 is a free slot. */
  private final int[] places;

  /** A byte more of each hash, which spares most reads of other entries. */
  private final byte[] marks;

  /** The top folders with classes that a suffix hides from the class path, as agents do. */
  private final List<String> hidingPlaces = new ArrayList<>(0);

  private boolean hasVersions;
  private @Nullable Boolean mayTravel;

  Jar(Source file) throws IOException {
    zip = new Zip(file);
    int count = 0;
    try (Entries entry = zip.entries(PIECE_BYTES)) {
      while (entry.advance()) {
        count++;
      }
    }
    places = new int[count + count / 2 + 1];
    marks = new byte[places.length];
    try (Entries entry = zip.entries(PIECE_BYTES)) {
      for (; count > 0 && entry.advance(); count--) {
        String name = entry.name();
        int slot = firstSlot(name);
        while (places[slot] != 0) {
          slot = (slot + 1) % places.length;
        }
        places[slot] = (int) entry.place() + 1;
        marks[slot] = (byte) name.hashCode();
        hasVersions |= name.startsWith(VERSIONS);
        if (name.endsWith(HIDDEN_CLASS)) {
          addHidingPlace(name.substring(0, name.indexOf('/') + 1));
        }
      }
    }
  }

  private void addHidingPlace(String folder) {
    if (!hidingPlaces.contains(folder)) {
      hidingPlaces.add(folder);
    }
  }

  /** The entries that may hold a class, given its internal name. */
  List<String> entriesFor(String className) {
    List<String> entries = new ArrayList<>(List.of(className + ".class"));
    for (String folder : hidingPlaces) {
      entries.add(folder + className + HIDDEN_CLASS);
    }
    return entries;
  }

  /** Tells whether it is the build's or a plugin. Takes the file that it was made of. */
  boolean mayTravel(File file, Coverage coverage) throws IOException {
    if (mayTravel == null) {
      mayTravel = coverage.isPlugin(file) || coverage.has(file);
    }
    return mayTravel;
  }

  List<String> names() throws IOException {
    List<String> names = new ArrayList<>();
    try (Entries entry = zip.entries(PIECE_BYTES)) {
      while (entry.advance()) {
        names.add(entry.name());
      }
    }
    return names;
  }

  /** The content of an entry, in the newest version that this JDK would take. */
  byte @Nullable [] read(String name) throws IOException {
    try (Entries entry = zip.entries(HEADER_BYTES)) {
      for (int v = Runtime.version().feature(); hasVersions && v >= 9; v--) {
        if (find(entry, VERSIONS + v + "/" + name)) {
          return entry.read();
        }
      }
      return find(entry, name) ? entry.read() : null;
    }
  }

  /** A jar that is stored in this one without compression, as Spring Boot's are. */
  @Nullable Jar nested(String name) throws IOException {
    try (Entries entry = zip.entries(HEADER_BYTES)) {
      return find(entry, name) && entry.isStored() ? new Jar(entry.packed()) : null;
    }
  }

  /** Moves a cursor to an entry, if there is one of that name. */
  private boolean find(Entries entry, String name) throws IOException {
    for (int slot = firstSlot(name); places[slot] != 0; slot = (slot + 1) % places.length) {
      if (marks[slot] == (byte) name.hashCode()) {
        entry.moveTo(places[slot] - 1);
        if (entry.name().equals(name)) {
          return true;
        }
      }
    }
    return false;
  }

  private int firstSlot(String name) {
    return (int) ((Integer.toUnsignedLong(name.hashCode() * 0x9e3779b9) * places.length) >>> 32);
  }
}
