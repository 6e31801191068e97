package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.vm.Digest;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * A digest of the classes in jars and folders. Paths, times and other files do not count. What is
 * absent, unreadable or no jar is passed over, as the JVM does.
 */
final class Code implements Roots {
  /** What counts below a folder. */
  private enum Walk {
    /** On a class path, a folder such as {@code .} also holds logs, data and other jars. */
    CLASSES(".class"),
    SOURCES(".java"),
    TREE(".class .classdata");

    private final String suffixes;

    Walk(String suffixes) {
      this.suffixes = suffixes + " ";
    }

    boolean counts(String name) {
      int dot = name.lastIndexOf('.');
      return (dot >= 0 && suffixes.contains(name.substring(dot) + " "))
          || (this == TREE && Jar.isArchive(name));
    }
  }

  // These bound the memory, the descriptors and the stack that a folder of data can take.
  private static final int MOST_DEPTH = 64;
  private static final int MOST_LINKS = 10_000;
  private static final int MOST_SECOND_LINKS = 1_000;
  private static final int MOST_SEARCHED_BYTES = 1 << 20;

  private final Start start;
  private final @Nullable Coverage coverage;
  private final Set<Inode> entries = new HashSet<>();
  private final Set<Inode> trees = new HashSet<>();
  private final Set<Inode> wholeTrees = new HashSet<>();
  private final Set<Inode> linked = new HashSet<>();
  private final Set<Inode> linkedWithClasses = new HashSet<>();
  private final List<Inode> ancestors = new ArrayList<>();

  private final Map<File, File> warsByFolder = new HashMap<>();
  private @Nullable CompiledPages pages;

  /** The folder of a web archive that is being walked. */
  private @Nullable Unpacked unpacked;

  /** The digests of the archives and applications in the tree that is being walked, by place. */
  private final Map<String, Long> partsOfTree = new TreeMap<>();

  /** What the manifests in that tree name, by their jars' places. */
  private final Map<String, List<File>> namedInTree = new TreeMap<>();

  private final Set<Inode> jarsInTrees = new HashSet<>();
  private boolean followsTree;
  private int keptJars;
  private int secondLinks;
  private long digest;
  private boolean hasChanged;

  /** It tells the coverage of all that counts, if there is one. */
  Code(Start start, @Nullable Coverage coverage) {
    this.start = start;
    this.coverage = coverage;
  }

  /** Leaves so many of the next entries open for good. */
  void keepOpen(int jars) {
    keptJars = jars;
  }

  /** Before the walk, names the web archive of a folder that does not lie beside it. */
  void expectUnpacked(File war, File folder) {
    warsByFolder.put(folder, war);
  }

  /** Before the walk, names what is no part of any tree. */
  void leaveOut(CompiledPages compiled) {
    pages = compiled;
  }

  long digest() {
    return digest;
  }

  /** Tells whether some of the code is newer than the JVM, and so may not be what it runs. */
  boolean hasChanged() {
    return hasChanged;
  }

  @Override
  public void addEntry(File entry) throws IOException {
    Jar jar = addAlone(entry, /* onClassPath= */ true);
    if (jar != null) {
      addNamed(jar, "Class-Path");
    }
  }

  /** For an entry that a loader may know by the name of a link. */
  private void addAsNamed(File entry, boolean onClassPath) throws IOException {
    Jar jar = addAlone(entry, onClassPath);
    if (jar != null) {
      for (File named : jar.classPathOfAnyLoader()) {
        addNamed(named);
      }
    }
  }

  /** Null unless the entry is a jar that has not counted yet. */
  private @Nullable Jar addAlone(File entry, boolean onClassPath) throws IOException {
    Inode inode = Inode.of(entry);
    if (inode == null
        || (followsTree && jarsInTrees.contains(inode))
        || !entry.canRead()
        || !entries.add(inode)) {
      return null;
    }
    if (inode.isFolder()) {
      addFolder(entry, inode, Walk.CLASSES);
      return null;
    }
    Jar jar =
        inode.isFile() ? read(entry, inode, !followsTree && keptJars-- > 0, onClassPath) : null;
    if (jar != null) {
      add(jar.digest);
    }
    return jar;
  }

  /** Adds the entries that an attribute of a manifest names. */
  void addNamed(Jar jar, String attribute) throws IOException {
    for (File named : jar.files(attribute)) {
      addNamed(named);
    }
  }

  private void addNamed(File named) throws IOException {
    noteMove(named.getParentFile());
    addAsNamed(named, /* onClassPath= */ true);
  }

  @Override
  public void addTree(File root) throws IOException {
    Inode inode = Inode.of(root);
    if (inode != null) {
      start.checkWayTo(root);
    }
    if (inode == null || !inode.isFolder()) {
      addAsNamed(root, /* onClassPath= */ false);
    } else if (root.canRead() && trees.add(inode)) {
      addFolder(root, inode, Walk.TREE);
      finishTree();
    }
  }

  @Override
  public void addWholeTree(File root) throws IOException {
    CompiledPages leftOut = pages;
    Inode inode = Inode.of(root);
    if (leftOut != null && inode != null && wholeTrees.add(inode)) {
      // An earlier walk has passed over its pages.
      trees.remove(inode);
    }
    pages = null;
    addTree(root);
    pages = leftOut;
  }

  /** Adds a tree that has only these children of its root. */
  void addPartOfTree(File root, List<File> children) throws IOException {
    Inode inode = Inode.of(root);
    if (inode != null) {
      start.checkWayTo(root);
      linked.clear();
      ancestors.add(inode);
      for (File child : children) {
        add(ofChild(child, Walk.TREE, child.getName()));
      }
      ancestors.removeLast();
      finishTree();
    }
  }

  /** Names choose which application answers and which jar wins, so their order counts. */
  private void finishTree() throws IOException {
    if (partsOfTree.size() > 1) {
      for (long part : partsOfTree.values()) {
        add(part);
      }
    }
    partsOfTree.clear();
    followsTree = true;
    for (List<File> classPath : namedInTree.values()) {
      for (File named : classPath) {
        addNamed(named);
      }
    }
    namedInTree.clear();
    followsTree = false;
  }

  /** Adds the file that {@code java Main.java} compiles, and those that it may use. */
  void addSources(File main) throws IOException {
    Inode inode = Inode.of(main);
    File folder = SourceRoot.of(main);
    Inode parent = Inode.of(folder);
    if (inode != null && parent != null && folder.canRead()) {
      add(ofFile(main, inode, Walk.SOURCES, ""));
      addFolder(folder, parent, Walk.SOURCES);
    }
  }

  /** Adds the modules that jlink has put beside the JDK's. */
  void addImage(File image) throws IOException {
    add(new JdkImage(image).digestOfOtherModules());
    if (coverage != null) {
      coverage.addImage();
    }
  }

  private void add(long part) {
    if (part != 0) {
      digest = Digest.mix(digest, part);
    }
  }

  private void addFolder(File root, Inode inode, Walk walk) throws IOException {
    linked.clear();
    linkedWithClasses.clear();
    secondLinks = 0;
    add(ofFolder(root, inode, walk, ""));
  }

  /** The place is its path below the root, with a slash at the end. */
  private long ofFolder(File folder, Inode inode, Walk walk, String place) throws IOException {
    long sum = 0;
    ancestors.add(inode);
    try (Folder names = new Folder(folder)) {
      for (String name = names.next(); name != null; name = names.next()) {
        if (walk.counts(name) || !names.isAtFile()) {
          sum += ofChild(new File(folder, name), walk, place + name);
        }
      }
    } finally {
      ancestors.removeLast();
    }
    return sum;
  }

  private long ofChild(File file, Walk walk, String place) throws IOException {
    Inode named = Inode.at(file);
    Inode inode = named != null && named.isLink() ? Inode.of(file) : named;
    if (named == null || inode == null || !file.canRead()) {
      return 0;
    }
    long sum = 0;
    if (inode.isFile() && walk.counts(file.getName())) {
      sum =
          unpacked != null && unpacked.accountsFor(file, inode)
              ? 0
              : ofFile(file, inode, walk, place);
    } else if (inode.isFolder()
        && mayHoldCode(file, inode, walk)
        && (!named.isLink() || followsLinkTo(inode, walk))) {
      File war = warsByFolder.getOrDefault(file, new File(file + ".war"));
      sum =
          walk == Walk.TREE && unpacked == null && war.isFile()
              ? ofUnpacked(file, inode, war, place + "/")
              : ofFolder(file, inode, walk, place + "/");
      if (walk == Walk.CLASSES && named.isLink() && sum != 0) {
        linkedWithClasses.add(inode);
      }
    }
    hasChanged |= sum != 0 && !named.isFile() && start.isNew(file, named);
    if (walk == Walk.TREE
        && sum != 0
        && (Jar.isArchive(place) || file.getName().equals("WEB-INF"))) {
      partsOfTree.put(place, sum);
    }
    return sum;
  }

  /** On a class path each link gives classes another place, and any may be listed first. */
  private boolean followsLinkTo(Inode folder, Walk walk) {
    if (walk == Walk.CLASSES && linkedWithClasses.contains(folder)) {
      return secondLinks++ < MOST_SECOND_LINKS;
    }
    return linked.size() < MOST_LINKS && linked.add(folder);
  }

  /** Only what differs from the archive counts, so that unpacking does not change the build. */
  private long ofUnpacked(File folder, Inode inode, File war, String place) throws IOException {
    if (Unpacked.isStale(folder, war)) {
      return 0;
    }
    try {
      Unpacked copy = new Unpacked(war, inode, start);
      unpacked = copy;
      return ofFolder(folder, inode, Walk.TREE, place) + copy.ofMissingFiles();
    } catch (ZipException | FileNotFoundException noArchiveOrBeingReplaced) {
      unpacked = null;
      return ofFolder(folder, inode, Walk.TREE, place);
    } finally {
      unpacked = null;
    }
  }

  private boolean mayHoldCode(File folder, Inode inode, Walk walk) {
    return (walk == Walk.TREE || !folder.getName().contains("."))
        && ancestors.size() < MOST_DEPTH
        && !ancestors.contains(inode)
        && !isKernels(inode)
        && !(walk == Walk.TREE && pages != null && pages.areIn(folder, inode));
  }

  /** A service that runs in {@code /} has these mazes below its default class path. */
  private boolean isKernels(Inode folder) {
    return folder.device != ancestors.getLast().device
        && (isOn(folder, "/proc/self") || isOn(folder, "/sys/kernel"));
  }

  private static boolean isOn(Inode inode, String sameFileSystem) {
    Inode other = Inode.of(new File(sameFileSystem));
    return other != null && other.device == inode.device;
  }

  private long ofFile(File file, Inode inode, Walk walk, String place) throws IOException {
    if (walk == Walk.TREE && !place.endsWith(".class")) {
      Jar jar = read(file, inode, /* keep= */ false, /* onClassPath= */ false);
      if (jar == null) {
        return 0;
      }
      jarsInTrees.add(inode);
      List<File> classPath = new ArrayList<>();
      for (File named : jar.classPathOfAnyLoader()) {
        if (named.exists()) {
          classPath.add(named);
        }
      }
      if (!classPath.isEmpty()) {
        namedInTree.put(place, classPath);
      }
      return jar.digest;
    }
    long content;
    long ofPlace;
    try (CodeFile in = new CodeFile(file)) {
      long length = in.length();
      content = Coverage.ofContent(in.checksum(0, length), length);
      ofPlace = walk == Walk.CLASSES ? ofPlace(in, content, place) : 0;
    }
    if (start.isNew(file, inode)) {
      hasChanged = true;
    } else if (coverage != null) {
      coverage.add(walk == Walk.TREE ? content : Coverage.atPlace(content, place));
    }
    return content + ofPlace;
  }

  /**
   * A class that can be loaded from a place has that name in its bytes. Other places do not count,
   * or the names of all folders below {@code .} would.
   */
  private static long ofPlace(CodeFile file, long content, String place) throws IOException {
    byte[] path = place.getBytes(UTF_8);
    String name = new String(path, 0, path.length - ".class".length(), ISO_8859_1);
    byte[] bytes = file.read(0, (int) Math.min(file.length(), MOST_SEARCHED_BYTES));
    return new String(bytes, ISO_8859_1).contains(name)
        ? Jar.ofPlace(content, path, 0, path.length)
        : 0;
  }

  /** Null if the file is no jar. */
  private @Nullable Jar read(File file, Inode inode, boolean keep, boolean onClassPath)
      throws IOException {
    // Only a class path never opens a jar anew. And the service may have written one before it
    // opened it, which a seeder must not publish.
    boolean isNew =
        start.isNew(file, inode)
            && !(onClassPath && coverage == null && OpenJars.isUnchanged(file, inode));
    try (CodeFile in = new CodeFile(file)) {
      if (keep) {
        in.keep();
      }
      Jar jar = new Jar(file, in, isNew ? null : coverage);
      hasChanged |= isNew && jar.digest != 0;
      return jar;
    } catch (ZipException noJar) {
      return null;
    }
  }

  private void noteMove(@Nullable File folder) {
    Inode inode = folder == null ? null : Inode.at(folder);
    hasChanged |= folder != null && inode != null && start.isNew(folder, inode);
  }
}
