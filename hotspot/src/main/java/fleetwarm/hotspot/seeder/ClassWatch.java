package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.fingerprint.Location;
import fleetwarm.hotspot.fingerprint.Strays;
import fleetwarm.hotspot.vm.LoadedClasses;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.VmLoader;
import java.net.URL;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Looks once at the file of each class that the service loads. At the first that is no part of the
 * build, it makes the seeder fail. It names further ones on standard error.
 */
final class ClassWatch {
  private static final int MOST_TOLD = 10;
  private static final String OUR_AGENT = "fleetwarm.hotspot.agent.";

  private final Seeder.Setup setup;
  private final Strays strays;
  private final Loaders loaders = new Loaders();

  /** How many classes of each loader have been looked at. */
  private final Map<VmLoader, Integer> seen = new LinkedHashMap<>();

  private final Set<String> told = new HashSet<>();

  ClassWatch(Seeder.Setup setup) {
    this.setup = setup;
    strays = new Strays(setup.build().coverage());
  }

  /**
   * Tells whether all is well, by the newest loaders and the known ones. It waits out G1's marking,
   * during which a look would keep each of them loaded.
   */
  boolean glance() {
    if (!Marking.isUnderWay()) {
      for (VmLoader loader : loaders.discover()) {
        seen.putIfAbsent(loader, 0);
      }
      lookAtNewClasses();
    }
    return told.isEmpty();
  }

  /** The same, but by all classes that are loaded. */
  boolean lookAtAll() {
    for (Class<?> type : LoadedClasses.all()) {
      seen.putIfAbsent(loaders.of(type), 0);
    }
    lookAtNewClasses();
    return told.isEmpty();
  }

  private void lookAtNewClasses() {
    Set<String> judged = new HashSet<>();
    for (Iterator<Map.Entry<VmLoader, Integer>> all = seen.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<VmLoader, Integer> next = all.next();
      ClassLoader loader = next.getKey().get();
      if (loader == null) {
        all.remove();
        continue;
      }
      int count = next.getValue();
      for (Class<?> type;
          (type = VmLoader.classAt(loader, count)) != null;
          next.setValue(++count)) {
        URL url = Location.urlOf(type);
        if (url != null && !judged.contains(url.getFile())) {
          lookAt(type, url, judged);
        }
      }
    }
  }

  /** One verdict holds for all classes of an archive, and one stray for its folder. */
  private void lookAt(Class<?> type, URL url, Set<String> judged) {
    if (type.getName().startsWith(OUR_AGENT) || told.size() == MOST_TOLD) {
      return;
    }
    Location location = Location.of(url);
    String advice = strays.adviceFor(location, type.getName());
    if (advice != null || location.isArchive()) {
      judged.add(url.getFile());
    }
    if (advice != null && told.add(advice)) {
      String why = "it has loaded a class from outside its build: ".concat(advice);
      if (told.size() == 1) {
        setup.unable().accept(why);
      } else {
        setup.log().println("fleetwarm: not seeding: ".concat(why));
      }
    }
  }
}
