package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import java.lang.reflect.Array;

/** A constant array has this length. */
public final class ArrayLength extends NameClaim {
  private final int length;

  public ArrayLength(Name array, int length) {
    super(array);
    this.length = length;
  }

  @Override
  Verdict judge(World world, Object found) {
    return settled(found.getClass().isArray() && Array.getLength(found) == length);
  }

  @Override
  String objection(World world, Object found) {
    return "it has another length";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.ARRAY_LENGTH)).unsigned(length);
  }

  @Override
  public String describe() {
    return subject + " has the length " + length;
  }
}
