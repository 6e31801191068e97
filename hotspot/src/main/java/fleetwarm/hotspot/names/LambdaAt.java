package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmHandles;
import org.jspecify.annotations.Nullable;

/** The class of a lambda or method reference, by its site: two sites can have equal classes. */
public final class LambdaAt extends Name {
  private final Name appendix;
  private final Name method;
  private final int bci;

  public LambdaAt(Name method, int bci) {
    this.method = method;
    this.bci = bci;
    appendix = new AtSite(AtSite.Linkage.APPENDIX, method, bci);
  }

  @Override
  protected @Nullable Object find(World world) {
    Object factory = world.resolve(appendix);
    return factory == null ? null : VmHandles.lambdaMadeBy(factory);
  }

  @Override
  protected void write(ByteWriter out) {
    method.writeTo(out.u8(Names.LAMBDA)).unsigned(bci);
  }

  @Override
  public String toString() {
    return "the lambda at " + method + "@" + bci;
  }
}
