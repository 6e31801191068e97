package fleetwarm.hotspot.forge;

import fleetwarm.client.CacheClient.Config;
import fleetwarm.client.ProfileStore;
import fleetwarm.hotspot.heritage.Lies;
import fleetwarm.protocol.Traits;
import java.util.Map;
import java.util.Objects;

/**
 * Follows a build's profiles with {@link Lies}, for the lab's tests and its fuzzer. Arguments:
 * CACHE FINGERPRINT MAIN_CLASS SEED [NAME].
 */
public final class Misleader {
  private Misleader() {}

  public static void main(String[] arguments) throws Exception {
    Config build = Pack.config(arguments[0], arguments[1]);
    Traits traits = Traits.of(Map.of(Traits.MAIN_CLASS, arguments[2]));
    String name = arguments.length > 4 ? arguments[4] : "";
    try (ProfileStore profileStore =
        new ProfileStore(
            () ->
                new Config(
                    build.addresses(), build.key(), build.fingerprint(), "", name, traits))) {
      profileStore.ask();
      awaitIdle(profileStore);
      byte[] truth =
          Objects.requireNonNull(profileStore.take(), "it left no profiles").chunk().bytes();
      profileStore.leave(Lies.about(truth, Long.parseLong(arguments[3])));
      awaitIdle(profileStore);
    }
  }

  private static void awaitIdle(ProfileStore profileStore) throws InterruptedException {
    while (profileStore.isBusy()) {
      Thread.sleep(10);
    }
  }
}
