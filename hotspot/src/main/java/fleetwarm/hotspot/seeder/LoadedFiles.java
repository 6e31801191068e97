package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.fingerprint.Coverage;
import fleetwarm.hotspot.record.LoadedClassFiles;
import fleetwarm.hotspot.secrets.ClassFiles;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.VmClass;
import java.io.File;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The class files of a seeder's JVM. It outlives each {@link Session}, and so must keep none. */
final class LoadedFiles implements ClassFiles {
  private final Seeder.Setup setup;
  private final Loaders loaders;

  LoadedFiles(Seeder.Setup setup, Loaders loaders) {
    this.setup = setup;
    this.loaders = loaders;
  }

  @Override
  public byte[] bytesOf(Class<?> type) {
    return LoadedClassFiles.of(type);
  }

  @Override
  public @Nullable Class<?> resolve(Class<?> from, String internalName) {
    Class<?> type = loaders.of(from).asked(internalName);
    if (type == null && internalName.startsWith("java/")) {
      type = loaders.of(Object.class).asked(internalName);
    }
    return type != null && isReadable(type) ? type : null;
  }

  @Override
  public boolean isReadable(Class<?> type) {
    return Jdk.link(type);
  }

  @Override
  public boolean isArchived(Class<?> type) {
    return VmClass.isArchived(type) && !type.isHidden() && !VmClass.hasBeenRedefined(type);
  }

  @Override
  public List<File> agentJars() {
    return setup.build().toolJars();
  }

  @Override
  public Coverage coverage() {
    return setup.build().coverage();
  }
}
