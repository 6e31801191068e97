package fleetwarm.app;

import fleetwarm.app.classpath.Classes;
import fleetwarm.app.classpath.PluginPath;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Traits;
import fleetwarm.runtime.ClassSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the runtime its classes, and any thread the fingerprint of the build. */
final class InstanceClasses implements ClassSource, Supplier<Hash> {
  private final Classes build;
  private final PluginPath plugins;
  private final String name;
  private @Nullable Hash fingerprint;

  /** The name is the release's, or the empty string. */
  InstanceClasses(Classes build, PluginPath plugins, String name) {
    this.name = name;
    this.build = build;
    this.plugins = plugins;
  }

  @Override
  public byte @Nullable [] buildClass(String internalName) {
    try {
      return build.classBytes(internalName);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public boolean isSelfContained(String internalName) {
    return build.isSelfContained(internalName);
  }

  @Override
  public byte @Nullable [] pluginClass(String internalName) {
    return plugins.classBytes(internalName);
  }

  /** They tell the nodes which builds are of one release. Getting them may hash the build. */
  Supplier<Traits> traits(String mainClass) {
    return new Supplier<>() {
      @Override
      public Traits get() {
        Map<String, String> traits = new LinkedHashMap<>();
        traits.put(Traits.MAIN_CLASS, mainClass);
        traits.put(Traits.CODE, Long.toHexString(Hash.wrap(build.codeDigest()).prefix()));
        if (!name.isEmpty()) {
          traits.put(Traits.NAME, name);
        }
        return Traits.of(traits);
      }
    };
  }

  /** Returns the fingerprint. The first caller computes it, so the guest need never wait for it. */
  @Override
  public synchronized Hash get() {
    if (fingerprint == null) {
      byte[] code = build.fingerprint();
      fingerprint =
          name.isEmpty()
              ? Hash.wrap(code)
              : Hash.of(new ByteWriter().raw(code).string(name).toByteArray());
    }
    return fingerprint;
  }
}
