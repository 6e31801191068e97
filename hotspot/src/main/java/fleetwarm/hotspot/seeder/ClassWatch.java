package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.fingerprint.Location;
import fleetwarm.hotspot.fingerprint.Strays;
import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.vm.ClassSum;
import fleetwarm.hotspot.vm.Definitions;
import fleetwarm.hotspot.vm.Definitions.Definition;
import fleetwarm.hotspot.vm.Holds;
import fleetwarm.hotspot.vm.LoadedClasses;
import java.util.HashSet;
import java.util.Set;

/**
 * Looks at the file of each class that the service loads. At the first that is no part of the
 * build, it makes the seeder fail. It names further ones on standard error.
 */
final class ClassWatch {
  private static final int MOST_TOLD = 10;
  private static final String OUR_AGENT = "fleetwarm.hotspot.agent.";

  private final Seeder.Setup setup;
  private final Strays strays;
  private final Set<String> told = new HashSet<>();
  private boolean sawUnnamed;

  ClassWatch(Seeder.Setup setup) {
    this.setup = setup;
    strays = new Strays(setup.build().coverage());
    lookAtLoaded();
  }

  /** Tells whether all is well, by the classes that have been defined so far. */
  boolean glance() {
    Set<String> judged = new HashSet<>();
    Definitions.Batch batch = Definitions.take();
    for (Definition next = batch.next(); next != null; next = batch.next()) {
      if (next.name().isEmpty() && Location.of(next.url()).file().isDirectory()) {
        sawUnnamed = true;
      } else {
        lookAt(next.name(), next.url(), next.sum(), judged);
      }
    }
    return !setup.standing().hasGivenUp();
  }

  /** The same, and by the loaded classes too if any may have been missed. */
  boolean lookAtAll() {
    if (glance() && (sawUnnamed || !Definitions.areAllNoted())) {
      lookAtLoaded();
    }
    return !setup.standing().hasGivenUp();
  }

  private void lookAtLoaded() {
    Holds.begin();
    try {
      lookAt(LoadedClasses.all());
    } finally {
      Holds.end();
    }
  }

  private void lookAt(Class<?>[] loaded) {
    Set<String> judged = new HashSet<>();
    for (Class<?> type : loaded) {
      String url = type.isArray() || type.isHidden() ? null : Location.urlOf(type);
      // The order is lost here, so a class without a file cannot be told from a generated one.
      if (url != null && !judged.contains(url) && !Location.of(url).lacks(type.getName())) {
        lookAt(type.getName(), url, ClassSum.UNKNOWN, judged);
      }
    }
  }

  /** In place of a URL, the JDK gives a word such as {@code __dynamic_proxy__} to what it makes. */
  private static boolean isJdks(String url) {
    return url.startsWith("jrt:") || !url.contains(":");
  }

  /** One verdict holds for all classes of an archive, and one stray for its folder. */
  private void lookAt(String name, String url, long sum, Set<String> judged) {
    if (judged.contains(url)
        || isJdks(url)
        || Location.isMadeUp(url)
        || name.startsWith(OUR_AGENT)
        || told.size() == MOST_TOLD) {
      return;
    }
    Location location = Location.of(url);
    String advice = strays.adviceFor(location, name, sum);
    if (advice != null || location.isArchive()) {
      judged.add(url);
    }
    if (advice != null
        && told.add(advice)
        && !setup.standing().giveUpAtAFile(Standing.HAS_STRAY, advice)) {
      setup.log().println("fleetwarm: not seeding: " + Standing.HAS_STRAY + ": " + advice);
    }
  }
}
