package fleetwarm.lab.faults;

import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.net.Endpoint;
import java.util.List;

/** The steps that need the {@link Switchboard}. */
final class LinkFaults {
  private static final int LASTS_MS = 12_000;
  private static final int THIN_BYTES_PER_SECOND = 20_000;

  private final Nodes nodes;
  private final Switchboard board;
  private final Recorder recorder;

  LinkFaults(Nodes nodes, Switchboard board, Recorder recorder) {
    this.nodes = nodes;
    this.board = board;
    this.recorder = recorder;
  }

  /** It is not recorded, since it excuses nothing. */
  void slowMinority(List<Integer> few) throws InterruptedException {
    few.forEach(node -> board.machine(node).limit(THIN_BYTES_PER_SECOND));
    Thread.sleep(LASTS_MS);
    board.mend();
  }

  void slowAll(List<Integer> all, int roundTripMs) throws InterruptedException {
    long startUs = recorder.nowUs();
    all.forEach(node -> board.machine(node).delayMs = roundTripMs / 4);
    board.clients.delayMs = roundTripMs / 4;
    Thread.sleep(LASTS_MS + 10L * roundTripMs);
    board.mend();
    recorder.add(new Event.Slow(startUs, recorder.nowUs(), roundTripMs));
  }

  /**
   * A member is cut off from its peers, and replaced on an empty disk. Then the partition moves, so
   * that a minority finds the old process under the name, and the rest the new one. By their names,
   * both sides are a majority.
   */
  void twin(int member, List<Integer> withTheOld) throws Exception {
    Endpoint old = board.machine(member);
    long startUs = recorder.nowUs();
    old.side = 1;
    board.moveName(member);
    Process oldProcess = nodes.reschedule(member);
    Comeback.await(nodes.cache(), List.of(member), Loopback::isReady, nodes::isRunning);
    recorder.add(new Event.Fault(startUs, startUs, recorder.nowUs(), "TWIN", List.of(member)));
    Thread.sleep(LASTS_MS / 4);
    startUs = recorder.nowUs();
    for (int node : withTheOld) {
      board.machine(node).stale = old;
      board.machine(node).side = 1;
    }
    Thread.sleep(LASTS_MS);
    board.mend();
    recorder.add(new Event.Fault(startUs, startUs, recorder.nowUs(), "TWIN", withTheOld));
    Thread.sleep(LASTS_MS / 2);
    oldProcess.destroyForcibly().waitFor();
  }
}
