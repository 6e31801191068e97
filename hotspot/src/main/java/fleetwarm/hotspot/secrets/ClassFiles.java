package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.fingerprint.Coverage;
import java.io.File;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that this package needs of the VM. */
public interface ClassFiles {
  /** The class file of a class as it is loaded, after agents, and of a hidden class too. */
  byte[] bytesOf(Class<?> type);

  /** Tells whether {@link #bytesOf} can give a class yet. If not, none of its code has run. */
  default boolean isReadable(Class<?> type) {
    return true;
  }

  /** Tells whether a class is just as a class-data archive of the build has it. */
  default boolean isArchived(Class<?> type) {
    return false;
  }

  /** What a name in the code of a class stands for, if that is loaded already. Never loads. */
  @Nullable Class<?> resolve(Class<?> from, String internalName);

  /** The files of the build. */
  Coverage coverage();

  /** The jars of the other agents, whose helpers and advice count as the build's. */
  default List<File> agentJars() {
    return List.of();
  }
}
