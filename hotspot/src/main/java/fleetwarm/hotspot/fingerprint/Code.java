package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.io.EOFException;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The digest of the code that roots hold, in their order. The roots' own paths, times and other
 * files do not count. What is absent or unreadable is passed over, as the JVM does.
 */
final class Code implements Roots {
  private final Launch launch;
  private final @Nullable Coverage coverage;
  private final Deletions deletions;
  private final ByteWriter digests = new ByteWriter();
  private final Set<Hash> orders = new TreeSet<>();
  private final Set<Inode> entries = new HashSet<>();
  private final Set<Inode> trees = new HashSet<>();
  private final Set<Inode> jarsInTrees = new HashSet<>();
  private String kind = "";
  private boolean followsTree;
  private @Nullable File changed;

  /** It tells the coverage of all that counts, if there is one. */
  Code(Launch launch, @Nullable Coverage coverage) {
    this.launch = launch;
    this.coverage = coverage;
    deletions = new Deletions(launch);
  }

  Hash digest() {
    return Hash.of(digests.toByteArray());
  }

  /**
   * Of the order in which a framework searches its libraries, or null. It is no part of the {@link
   * #digest}: stored pins and revocations name their release by that, so its rules never change.
   */
  @Nullable Hash order() {
    ByteWriter all = new ByteWriter();
    for (Hash order : orders) {
      order.write(all);
    }
    return orders.isEmpty() ? null : Hash.of(all.toByteArray());
  }

  /** Code that is newer than the JVM, or that it has loaded and that has gone since; or null. */
  @Nullable File changedFile() {
    return changed != null ? changed : deletions.find();
  }

  /** A root counts again in each of its uses. */
  @Override
  public void beginKind(String next) {
    kind = next;
    entries.clear();
    trees.clear();
  }

  @Override
  public void addEntry(File entry) throws IOException {
    Manifest jar = addAlone(entry, /* onClassPath= */ true);
    if (jar != null) {
      addNamed(jar, "Class-Path");
    }
  }

  /** For an entry that a loader may know by the name of a link. */
  private void addAsNamed(File entry, boolean onClassPath) throws IOException {
    Manifest jar = addAlone(entry, onClassPath);
    if (jar != null) {
      for (File named : jar.classPathOfAnyLoader()) {
        addNamed(named);
      }
    }
  }

  /** Null unless the entry is a jar that has not counted yet. */
  private @Nullable Manifest addAlone(File entry, boolean onClassPath) throws IOException {
    Inode inode = Inode.of(entry);
    if (inode == null
        || (followsTree && jarsInTrees.contains(inode))
        || !FileNames.canRead(entry)
        || !entries.add(inode)) {
      return null;
    }
    if (inode.isFolder()) {
      add(Tree.digest(entry, inode, new Classes(), launch.declared));
    } else if (inode.isFile()) {
      Archive jar = readJar(entry, inode, onClassPath);
      if (jar != null) {
        add(jar.digest);
        return jar.manifest;
      } else if (!onClassPath) {
        add(readFile(entry, inode, null));
      }
    }
    return null;
  }

  /** Adds the entries that an attribute of a manifest names. */
  void addNamed(Manifest jar, String attribute) throws IOException {
    for (File named : jar.files(attribute)) {
      addNamed(named);
    }
  }

  private void addNamed(File named) throws IOException {
    noteNewStepTo(named);
    if (Inode.of(named) == null) {
      deletions.noteAbsent(named);
    }
    addAsNamed(named, /* onClassPath= */ true);
  }

  @Override
  public void addTree(File root) throws IOException {
    Inode inode = Inode.of(root);
    if (inode == null || !inode.isFolder()) {
      addAsNamed(root, /* onClassPath= */ false);
    } else if (FileNames.canRead(root) && trees.add(inode)) {
      AllCode reader = new AllCode();
      add(Tree.digest(root, inode, reader, launch.declared));
      followsTree = true;
      for (Map.Entry<String, List<File>> classPath : reader.classPaths.entrySet()) {
        for (File named : classPath.getValue()) {
          addNamed(named);
        }
      }
      followsTree = false;
    }
  }

  @Override
  public void addIndex(File index) throws IOException {
    Inode inode = Inode.of(index);
    if (inode != null && inode.isFile() && FileNames.canRead(index)) {
      addOrder(kind, readFile(index, inode, null));
    }
  }

  private void addOrder(String owner, @Nullable Hash order) {
    if (order != null) {
      orders.add(Hashes.placed(owner, order));
    }
  }

  @Override
  public boolean isUnpackedArchive(File folder, List<String> parts) throws IOException {
    return Copy.isOfArchive(folder, parts, launch);
  }

  /** Adds the modules that jlink has put beside the JDK's. */
  void addImage(File image) throws IOException {
    try (CodeFile in = new CodeFile(image)) {
      add(new JdkImage(in).digestOfOtherModules());
    }
    if (coverage != null) {
      coverage.addImage();
    }
  }

  private void add(@Nullable Hash root) {
    if (root != null) {
      root.write(digests.string(kind));
    }
  }

  private @Nullable Hash readFile(File file, Inode inode, @Nullable String onlyPlace)
      throws IOException {
    try {
      Hash content = Hashes.of(file);
      if (launch.start.isNew(file, inode) || !inode.isStill(file)) {
        changed = file;
      } else if (coverage != null) {
        coverage.addFile(content, onlyPlace);
      }
      return content;
    } catch (FileNotFoundException | EOFException e) {
      noteLoss(file, inode, e);
      return null;
    }
  }

  /** Null if the file is no jar. */
  private @Nullable Archive readJar(File file, Inode inode, boolean onClassPath)
      throws IOException {
    try (CodeFile in = new CodeFile(file)) {
      Archive jar = new Archive(file, in);
      if (jar.digest == null) {
        return jar;
      }
      addOrder(jar.digest.toString(), jar.order);
      // Only a class path never opens a jar anew. And the service may have written one before it
      // opened it, which a seeder must not publish.
      if ((launch.start.isNew(file, inode) || !inode.isStill(file))
          && !(onClassPath && coverage == null && OpenJars.isUnchanged(file, inode))) {
        changed = file;
      } else if (coverage != null) {
        coverage.addArchive(file, inode, jar.digest);
      }
      return jar;
    } catch (ZipException noJar) {
      return null;
    } catch (FileNotFoundException | EOFException e) {
      noteLoss(file, inode, e);
      return null;
    }
  }

  /** For a file that was deleted or cut as it was read. */
  private void noteLoss(File file, Inode inode, IOException failure) throws IOException {
    if (inode.isStill(file)) {
      throw failure;
    }
    changed = file;
  }

  private void noteIfNew(File file, Inode inode) {
    if (launch.start.isNew(file, inode)) {
      changed = file;
    } else if (inode.isLink()) {
      noteNewStepTo(file);
    }
  }

  private void noteNewStepTo(File file) {
    File step = launch.start.newStepTo(file);
    if (step != null) {
      changed = step;
    }
  }

  /** On a class path, a folder such as {@code .} also holds logs, data and other jars. */
  private final class Classes implements Tree.Reader {
    @Override
    public boolean counts(String fileName) {
      return fileName.endsWith(".class");
    }

    @Override
    public @Nullable Hash read(File file, Inode inode, String place) throws IOException {
      return readFile(file, inode, place);
    }

    @Override
    public boolean enters(File folder, boolean liesBesideArchive) {
      return !folder.getName().contains(".");
    }

    @Override
    public void passed(File step, Inode inode) {
      noteIfNew(step, inode);
    }

    @Override
    public void listed(File folder) {
      deletions.noteFolder(Inode.of(folder), /* countsArchives= */ false);
    }
  }

  private final class AllCode implements Tree.Reader {
    /** What the manifests name, by their jars' places. */
    final Map<String, List<File>> classPaths = new TreeMap<>();

    @Override
    public boolean counts(String fileName) {
      return Archive.isCode(fileName) || fileName.endsWith(".java");
    }

    @Override
    public @Nullable Hash read(File file, Inode inode, String place) throws IOException {
      if (!Archive.isArchive(place)) {
        return readFile(file, inode, null);
      }
      Archive jar = readJar(file, inode, /* onClassPath= */ false);
      if (jar == null) {
        return null;
      }
      jarsInTrees.add(inode);
      List<File> classPath = new ArrayList<>();
      for (File named : jar.manifest.classPathOfAnyLoader()) {
        if (Inode.of(named) != null) {
          classPath.add(named);
        }
      }
      if (!classPath.isEmpty()) {
        classPaths.put(place, classPath);
      }
      return jar.digest;
    }

    @Override
    public boolean enters(File folder, boolean liesBesideArchive) throws IOException {
      return !liesBesideArchive || !isUnpackedArchive(folder, List.of());
    }

    @Override
    public void passed(File step, Inode inode) {
      noteIfNew(step, inode);
    }

    @Override
    public void listed(File folder) {
      deletions.noteFolder(Inode.of(folder), /* countsArchives= */ true);
    }
  }
}
