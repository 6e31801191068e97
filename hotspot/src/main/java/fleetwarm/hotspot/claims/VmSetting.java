package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmConfig;

/** A flag or static of the VM has the value that the compiler read. */
public final class VmSetting extends Claim<World> {
  private final String name;
  private final String value;
  private final boolean orMore;

  /** With {@code orMore}, the setting is a number, and any larger one will do. */
  public VmSetting(String name, String value, boolean orMore) {
    this.orMore = orMore;
    this.name = name;
    this.value = value;
  }

  @Override
  public Verdict check(World world, Watch watch) {
    String actual = VmConfig.setting(name);
    return NameClaim.settled(
        orMore ? Long.parseLong(actual) >= Long.parseLong(value) : actual.equals(value));
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(JvmClaims.VM_SETTING).string(name).string(value).u8(orMore ? 1 : 0);
  }

  @Override
  public String describe() {
    return "the VM's " + name + " is " + value + (orMore ? " or more" : "");
  }

  @Override
  public String observed(World world) {
    return "it is " + VmConfig.setting(name);
  }
}
