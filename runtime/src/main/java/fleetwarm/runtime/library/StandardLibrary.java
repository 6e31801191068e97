package fleetwarm.runtime.library;

import fleetwarm.runtime.Host;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Library;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/** The library, still without any class. */
public final class StandardLibrary implements Library {
  public StandardLibrary(Host host) {}

  public void attach(Machine machine) {}

  @Override
  public byte @Nullable [] classFile(String name) {
    return null;
  }

  @Override
  public boolean isHostValued(String name) {
    return false;
  }

  @Override
  public Native bind(Routine routine) {
    throw new LinkException("the method " + routine + " is not supported");
  }

  @Override
  public @Nullable Routine bridge(GuestModule module, String name, String descriptor) {
    return null;
  }

  @Override
  public Routine linkSite(GuestModule module, int index) {
    throw new LinkException("invokedynamic is not supported");
  }

  @Override
  public byte[] siteClassFile(GuestModule module, int index) {
    throw new LinkException("invokedynamic is not supported");
  }
}
