package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;
import java.util.Arrays;
import java.util.HexFormat;

/** The guest has loaded a plugin of this name, from exactly these bytes, and never missed it. */
public final class PluginDigest extends ModuleClaim {
  static final int KIND = 7;

  private final byte[] digest;

  public PluginDigest(String module, byte[] digest) {
    super(module);
    this.digest = digest;
  }

  @Override
  public Verdict check(Modules world, Watch watch) {
    GuestModule found = world.find(module);
    if (found == null) {
      watch.on(world.pluginsFact());
      return Verdict.NOT_YET;
    }
    boolean same = Arrays.equals(digestOf(found), digest) && !world.wasUnresolved(module);
    return same ? Verdict.HOLDS : Verdict.BROKEN;
  }

  private byte[] digestOf(GuestModule found) {
    for (GuestModule.Plugin plugin : found.plugins()) {
      if (plugin.name().equals(module)) {
        return plugin.digest();
      }
    }
    return new byte[0];
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(KIND).string(module).bytes(digest);
  }

  @Override
  public String describe() {
    return withDigest(digest);
  }

  @Override
  public String observed(Modules world) {
    GuestModule found = world.find(module);
    if (world.wasUnresolved(module)) {
      return "the plugin " + shown(module) + " was missing or refused when a routine needed it";
    }
    return found == null
        ? "the plugin " + shown(module) + " is not loaded"
        : withDigest(digestOf(found));
  }

  private String withDigest(byte[] bytes) {
    return "the plugin "
        + shown(module)
        + " is loaded with SHA-256 "
        + HexFormat.of().formatHex(bytes);
  }
}
