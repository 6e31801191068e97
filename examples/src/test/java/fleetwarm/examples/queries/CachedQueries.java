package fleetwarm.examples.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.ClassFiles;
import fleetwarm.sharing.KeyedCache;
import java.util.List;
import java.util.function.Predicate;
import org.codehaus.commons.compiler.CompileException;

/** All the glue between the query engine and the cache. */
final class CachedQueries {
  final QueryEngine engine = new QueryEngine();
  final KeyedCache<Predicate<long[]>> cache;

  /** The version must change with the engine and with Janino. */
  CachedQueries(List<Address> nodes, FleetKey key, String version) {
    Hash fingerprint = Hash.of(version.getBytes(UTF_8));
    cache = new KeyedCache<>(new CacheClient.Config(nodes, key, fingerprint, ""), this::load);
  }

  Predicate<long[]> where(String condition) throws CompileException {
    return cache.get(condition, () -> ClassFiles.join(engine.compile(condition)));
  }

  @SuppressWarnings("unchecked") // Janino has no generics.
  private Predicate<long[]> load(byte[] classes) {
    ClassLoader parent = getClass().getClassLoader();
    return (Predicate<long[]>) ClassFiles.instantiate(classes, QueryEngine.CLASS_NAME, parent);
  }
}
