package fleetwarm.hotspot.aot;

import fleetwarm.client.CacheClient;
import fleetwarm.client.CacheClient.Config;
import fleetwarm.protocol.AotBuild;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Attaches an AOT cache that a seeder has found in its folder to that seeder's build. */
public final class Attachment {
  private Attachment() {}

  /** Returns the client that is saving it, or null if the cluster does not carry that cache. */
  public static @Nullable CacheClient begin(File folder, Config seeder) throws IOException {
    String name = AotCopy.nameIn(folder);
    if (name.isEmpty()) {
      return null;
    }
    Hash cache = AotBuild.of(name);
    Config config = new Config(seeder.addresses(), seeder.key(), cache, "");
    CacheClient client = CacheClient.startWithoutReceiving(config.through(seeder.approach()));
    client.attachTo(seeder.fingerprint());
    return client;
  }
}
