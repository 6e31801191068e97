package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.util.HashSet;
import java.util.Set;

/**
 * Where Tomcat puts the classes that it compiles from JSPs. They come and go while a build stays
 * the same, and may hold secrets. Anything else in a work folder may be the service's code.
 */
final class CompiledPages {
  private static final String PACKAGE = "/org/apache/jsp";

  /** Below a work folder there may be a level each for engines, hosts and contexts. */
  private final Set<File> ofServers = new HashSet<>();

  private final Set<File> ofHosts = new HashSet<>();
  private final Set<File> ofContexts = new HashSet<>();

  void addServer(File workFolder) {
    ofServers.add(workFolder);
  }

  void addHost(File workFolder) {
    ofHosts.add(workFolder);
  }

  void addContext(File workFolder) {
    ofContexts.add(workFolder);
  }

  /** It looks at the work folders anew, since Tomcat may be filling them. */
  boolean areIn(File folder, Inode inode) {
    return folder.getPath().endsWith(PACKAGE)
        && (leadTo(ofServers, 3, inode)
            || leadTo(ofHosts, 1, inode)
            || leadTo(ofContexts, 0, inode));
  }

  private static boolean leadTo(Set<File> folders, int levels, Inode pages) {
    for (File folder : folders) {
      if (leadsTo(folder, levels, pages)) {
        return true;
      }
    }
    return false;
  }

  private static boolean leadsTo(File folder, int levels, Inode pages) {
    if (levels == 0) {
      return pages.equals(Inode.of(new File(folder + PACKAGE)));
    }
    File[] children = folder.listFiles();
    for (int i = 0; children != null && i < children.length; i++) {
      if (leadsTo(children[i], levels - 1, pages)) {
        return true;
      }
    }
    return false;
  }
}
