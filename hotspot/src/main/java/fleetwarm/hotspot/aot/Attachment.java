package fleetwarm.hotspot.aot;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.CacheClient;
import fleetwarm.client.CacheClient.Config;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Attaches an AOT cache that a seeder has found in its folder to that seeder's build. */
public final class Attachment {
  /** The key's line with the name. */
  private static final String CARRIED = "\ncarried ";

  private Attachment() {}

  /** The fingerprint of the cache that has this name. */
  static Hash buildOf(String name) {
    return Hash.of(("AOT " + name).getBytes(UTF_8));
  }

  /** Returns the client that is saving it, or null if the cluster does not carry that cache. */
  public static @Nullable CacheClient begin(File folder, Config seeder) throws IOException {
    String key;
    try (InputStream in = new FileInputStream(new File(folder, "fleetwarm.key"))) {
      key = new String(in.readAllBytes(), UTF_8);
    }
    int at = key.indexOf(CARRIED);
    if (at < 0) {
      return null;
    }
    Hash cache = buildOf(key.substring(at + CARRIED.length(), key.indexOf('\n', at + 1)));
    Config config = new Config(seeder.addresses(), seeder.key(), cache, "");
    CacheClient client = CacheClient.startWithoutReceiving(config.through(seeder.approach()));
    client.attachTo(seeder.fingerprint());
    return client;
  }
}
