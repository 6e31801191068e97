package fleetwarm.runtime.claims;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import org.jspecify.annotations.Nullable;

/**
 * Names a static. Its position in the class file identifies it, since the fingerprint or a digest
 * claim fixes that file. The name is for people, and stays in UTF-8 until somebody asks.
 */
public record StaticName(String module, int position, byte[] name) {
  public static StaticName of(Field field) {
    return new StaticName(field.module.name, field.position, field.name().getBytes(UTF_8));
  }

  @Nullable Field in(GuestModule found) {
    return found.fieldAt(position);
  }

  ByteWriter write(ByteWriter out) {
    return out.string(module).unsigned(position).bytes(name);
  }

  @Override
  public String toString() {
    return ModuleClaim.shown(module) + "." + new String(name, UTF_8);
  }
}
