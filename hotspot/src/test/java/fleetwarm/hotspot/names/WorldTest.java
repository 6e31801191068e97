package fleetwarm.hotspot.names;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.Digest;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class WorldTest {
  private static final int LENGTH = 2 * Long.BYTES;

  /** Its second word makes up for its first, so all of these have one id. */
  private static final class Colliding extends Name {
    private final long first;

    Colliding(long first) {
      this.first = first;
    }

    @Override
    protected Object find(World world) {
      return first == 1 ? "name 1" : "name 2";
    }

    @Override
    protected void write(ByteWriter out) {
      ByteBuffer words = ByteBuffer.allocate(LENGTH).order(ByteOrder.LITTLE_ENDIAN);
      out.raw(words.putLong(first).putLong(-Digest.mix(LENGTH, first)).array());
    }

    @Override
    public String toString() {
      return "name " + first;
    }
  }

  @Test
  void resolve_aNameWithAnothersId_doesNotGiveWhatThatStandsFor() {
    World world = new World(new Vm(new Loaders()));
    assertThat(new Colliding(1).id()).isEqualTo(new Colliding(2).id());

    assertThat(world.resolve(new Colliding(1))).isEqualTo("name 1");
    assertThat(world.resolve(new Colliding(2))).isNull();
    assertThat(world.resolve(new Colliding(1))).isEqualTo("name 1");
  }
}
