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
  static final String NO_KEY = "key";

  private PlainStart() {}

  static void count(String cause, CacheOptions cache, SignOfLife life) {
    String name = HexFormat.of().withPrefix("%").formatHex(cache.name().getBytes(UTF_8));
    String kind;
    try {
      kind = cause + "&service=" + cache.key().service();
    } catch (IOException noKey) {
      kind = NO_KEY + "&service=";
    }
    life.post("/plain-starts?cause=" + kind + "&name=" + name);
  }
}
