package fleetwarm.hotspot.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.receiver.CodeGauge;
import fleetwarm.protocol.Census;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MonitorTest implements Monitor.Source {
  private final Monitor monitor = new Monitor(System.err);
  private int shared = 500;
  private int local = 20;

  @Test
  void instanceThatRunsSharedCode_isWarm_untilThatIsGone() {
    assertThat(sample()).isEqualTo(1);

    shared = 0;
    local = 0;

    assertThat(sample()).isEqualTo(0);
  }

  @Test
  void instanceThatRunsMostlyItsOwnCode_isNotWarm() {
    local = shared + 1;

    assertThat(sample()).isEqualTo(0);
  }

  @Test
  void dropOfAllCode_showsWithoutAnotherSample() {
    monitor.sample(this);

    monitor.dropped();

    assertThat(monitor.latest()).containsEntry("warm", 0).containsEntry(CodeGauge.SHARED, 0);
  }

  @Test
  void lowWeight_endsWithTheAgentsWork_withoutAnotherSample() {
    monitor.sample(this);
    assertThat(monitor.latest()).containsEntry(Monitor.WEIGHT, Monitor.LOW_WEIGHT);

    monitor.stopped();

    assertThat(monitor.latest()).containsEntry(Monitor.WEIGHT, 100);
  }

  @Test
  void lackOfRoomToSeed_isTheReasonOnlyWhileThereIsNoCode() {
    assertThat(Monitor.whyCold(Map.of(), true)).isEqualTo(Census.NO_ROOM_TO_SEED);
    assertThat(Monitor.whyCold(Map.of(CodeGauge.SHARED, 1), true)).isEmpty();
  }

  private Number sample() {
    monitor.sample(this);
    return monitor.latest().getOrDefault("warm", -1);
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    statistics.put("installed_from_cache", 500);
    statistics.put(CodeGauge.SHARED, shared);
    statistics.put(CodeGauge.LOCAL, local);
    statistics.put(Monitor.WEIGHT, Monitor.LOW_WEIGHT);
  }

  @Override
  public String whyCold(Map<String, Number> statistics) {
    return Monitor.whyCold(statistics, /* lacksRoomToSeed= */ false);
  }
}
