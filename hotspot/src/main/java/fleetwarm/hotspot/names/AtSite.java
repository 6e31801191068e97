package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the VM made of one instruction when the service first ran it. */
public final class AtSite extends Name {
  /** Which of the results. See {@link VmSite}. */
  public enum Linkage {
    APPENDIX,
    CALLEE,
    CONSTANT,

    /** Only that it has been linked. */
    RESOLUTION,

    CLASS
  }

  private final Linkage linkage;
  private final Name method;
  private final int bci;

  public AtSite(Linkage linkage, Name method, int bci) {
    this.linkage = linkage;
    this.method = method;
    this.bci = bci;
  }

  @Override
  protected @Nullable Object find(World world) {
    VmMethod holder = world.linkedMethod(method);
    VmSite site = holder == null ? null : holder.bytecode().siteAt(bci);
    if (site == null) {
      return null;
    }
    return switch (linkage) {
      case APPENDIX -> site.appendix();
      case CALLEE -> site.callee();
      case CLASS -> site.resolvedClass();
      case CONSTANT -> site.constant();
      case RESOLUTION -> site.isResolved() ? holder : null;
    };
  }

  @Override
  protected void write(ByteWriter out) {
    method.writeTo(out.u8(Names.SITE).u8(linkage.ordinal())).unsigned(bci);
  }

  @Override
  public String toString() {
    return "the " + linkage.name().toLowerCase(Locale.ROOT) + " at " + method + "@" + bci;
  }
}
