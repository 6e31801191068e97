package fleetwarm.node.sim;

import fleetwarm.node.replica.Network;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.replica.PeerMessage.ReadLog;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Carries messages between nodes: late, twice, one way only or not at all. */
final class SimNetwork {
  double lossRate;
  long maxDelayMs = 10;

  private final World world;
  private final List<SimNode> nodes;
  private final boolean[][] cut;

  SimNetwork(World world, List<SimNode> nodes, int size) {
    this.world = world;
    this.nodes = nodes;
    cut = new boolean[size][size];
  }

  void cut(int from, int to) {
    cut[from][to] = true;
  }

  void heal() {
    for (boolean[] row : cut) {
      Arrays.fill(row, false);
    }
    lossRate = 0;
    maxDelayMs = 10;
  }

  Network from(int sender) {
    return (member, request, onReply, onFailure) ->
        call(nodes.get(sender), nodes.get(member), request, onReply, onFailure);
  }

  private void call(
      SimNode from,
      SimNode to,
      PeerMessage request,
      Consumer<PeerMessage> onReply,
      Runnable onFailure) {
    int life = from.life();
    Consumer<Runnable> back =
        outcome ->
            carry(
                to,
                from,
                () -> {
                  if (from.life() == life) {
                    from.run(outcome);
                  }
                });
    Runnable arrive =
        () -> {
          if (to.replica == null) {
            back.accept(onFailure);
          }
          to.run(
              () -> {
                PeerMessage reply = to.replica.answer(overTheWire(request));
                back.accept(
                    reply == null
                        ? onFailure
                        : () -> onReply.accept(asHeard(from, request, overTheWire(reply))));
              });
        };
    carry(from, to, arrive);
    if (lossRate > 0 && world.chance(lossRate / 2)) {
      carry(from, to, arrive);
    }
  }

  private void carry(SimNode from, SimNode to, Runnable arrive) {
    if (!cut[from.index][to.index] && !world.chance(lossRate)) {
      world.after(world.skewed(maxDelayMs), arrive);
    }
  }

  /** Encoding is slow, so only a sample of the messages goes through it. */
  private PeerMessage overTheWire(PeerMessage message) {
    return world.chance(0.02) ? PeerMessage.decode(message.encode()) : message;
  }

  private PeerMessage asHeard(SimNode by, PeerMessage request, PeerMessage reply) {
    if (world.bug == Bug.SKIP_CATCH_UP
        && !by.isReady()
        && request.body() instanceof ReadLog read
        && reply.body() instanceof LogPage) {
      return new PeerMessage(
          reply.greeting(), new LogPage(List.of(), List.of(), read.after(), true));
    }
    return reply;
  }
}
