package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.SignOfLife;
import fleetwarm.sharing.cli.CacheOptions;
import java.io.IOException;
import java.util.HexFormat;

/**
 * Has a node count a start that runs as plain java. The launcher does that by a child process,
 * which the service could see if we started it.
 */
final class PlainStart {
  private PlainStart() {}

  static void count(String cause, CacheOptions cache, SignOfLife life) {
    String name = HexFormat.of().withPrefix("%").formatHex(cache.name().getBytes(UTF_8));
    try {
      life.post(
          "/plain-starts?cause=" + cause + "&service=" + cache.key().service() + "&name=" + name);
    } catch (IOException noKey) {
      // The launcher has counted the start for that.
    }
  }
}
