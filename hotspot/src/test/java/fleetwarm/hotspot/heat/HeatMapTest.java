package fleetwarm.hotspot.heat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.names.Routine;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeatMapTest {
  @Test
  void decode_givesWhatWasEncoded() {
    HeatMap map = new HeatMap();
    map.add(Long.MIN_VALUE, HeatMap.WHOLE);
    map.add(7, 0);

    HeatMap copy = HeatMap.decode(new ByteReader(map.encode()));

    assertThat(copy.shareOf(Long.MIN_VALUE)).isEqualTo(HeatMap.WHOLE);
    assertThat(copy.shareOf(8)).isZero();
    assertThat(copy.isCold(7)).isFalse();
    assertThat(copy.isCold(8)).isTrue();
  }

  @Test
  void emptyMap_callsNothingCold_andExpectsNoShare() {
    assertThat(new HeatMap().isCold(7)).isFalse();
    assertThat(new HeatMap().shareOf(7)).isZero();
  }

  @Test
  void decode_refusesCutRowsAndImpossibleShares() {
    HeatMap map = new HeatMap();
    map.add(7, HeatMap.WHOLE + 1);
    byte[] bytes = map.encode();

    for (byte[] wrong : new byte[][] {bytes, Arrays.copyOf(bytes, 2), {1}, {}}) {
      assertThatThrownBy(() -> HeatMap.decode(new ByteReader(wrong)))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void itsRoutine_isNoMethods() {
    assertThat(Routine.parse(HeatMap.ROUTINE)).isNull();
  }
}
