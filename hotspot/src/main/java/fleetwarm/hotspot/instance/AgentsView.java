package fleetwarm.hotspot.instance;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jdk.internal.loader.BootLoader;
import jdk.internal.loader.Resource;
import org.jspecify.annotations.Nullable;

/**
 * What {@link AotGuard} checks for each class beside another agent, for as long as the JVM lives.
 * The JVM shows an agent a cached class by opening its jar anew, so that jar must be unchanged. And
 * the jars that the agent has added to the boot path must not have a class of that name. Only then
 * may the class come from the cache.
 */
final class AgentsView {
  private final CachedJars jars;
  private final ClassPermits permits = new ClassPermits();

  /** By its URL's path. */
  private final Map<String, File> places = new ConcurrentHashMap<>();

  AgentsView(CachedJars jars) {
    this.jars = jars;
  }

  /** Takes a class that the class path has. Returns why the cache must be left, or null. */
  @Nullable String check(String name, Resource found) {
    try {
      File place = placeOf(found.getCodeSourceURL());
      if (!jars.has(place)) {
        return null;
      } else if (jars.hasChanged(place)) {
        return place + " has changed";
      } else if (BootLoader.loadClassOrNull(name) != null) {
        return "an agent has put " + name + " on the boot path";
      }
    } catch (IOException | URISyntaxException | IllegalArgumentException e) {
      return "cannot tell where " + name + " lies";
    }
    permits.grant(name);
    return null;
  }

  private File placeOf(URL url) throws IOException, URISyntaxException {
    File place = places.get(url.getPath());
    if (place == null) {
      place = new File(url.toURI()).getCanonicalFile();
      places.put(url.getPath(), place);
    }
    return place;
  }
}
