package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.zip.Content;
import fleetwarm.codec.zip.Entries;
import fleetwarm.codec.zip.Source;
import fleetwarm.codec.zip.Zip;
import fleetwarm.hotspot.vm.ClassSum;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipException;

/** The classes in the roots' archives and in those nested there, by the archives' names. */
final class Namesakes {
  private final List<File> roots = new ArrayList<>();
  private final Set<String> searched = new HashSet<>();
  private final Digests classes = new Digests();

  void addRoot(File archive) {
    roots.add(archive);
  }

  /**
   * Tells whether an archive of this name has a class of this sum. Any will do for an unknown one.
   */
  boolean have(String name, long sum) throws IOException {
    if (searched.add(name)) {
      for (File root : roots) {
        search(root, name);
      }
    }
    return classes.has(key(name, sum));
  }

  private void search(File root, String name) throws IOException {
    try (CodeFile file = new CodeFile(root);
        Entries entry = new Zip(file).entries(Hashes.PIECE_BYTES)) {
      if (root.getName().equals(name)) {
        addClasses(name, file);
      }
      while (entry.advance()) {
        if (entry.name().endsWith(name) && new File(entry.name()).getName().equals(name)) {
          addNested(name, entry);
        }
      }
    } catch (ZipException | FileNotFoundException oddOrGone) {
      // It vouches for no class.
    }
  }

  /**
   * Each step backwards in a compressed archive would inflate it anew, so it is copied off the
   * heap.
   */
  private void addNested(String name, Entries entry) throws IOException {
    try (Content packed = new Content(entry);
        NativeCopy copy = new NativeCopy(packed)) {
      addClasses(name, copy);
    }
  }

  private void addClasses(String name, Source archive) throws IOException {
    classes.add(key(name, ClassSum.UNKNOWN));
    try (Entries entry = new Zip(archive).entries(Hashes.PIECE_BYTES)) {
      while (entry.advance()) {
        if (Archive.isClass(entry.name())) {
          classes.add(key(name, ClassSum.of(entry.read())));
        }
      }
    }
  }

  private static Hash key(String name, long sum) {
    return Hash.of(new ByteWriter().string(name).signed(sum).toByteArray());
  }
}
