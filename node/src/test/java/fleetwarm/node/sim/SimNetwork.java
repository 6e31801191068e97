package fleetwarm.node.sim;

import fleetwarm.node.replica.Network;
import fleetwarm.node.replica.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Carries messages between machines: slowly, late, twice, one way only or not at all. */
final class SimNetwork {
  private static final long PIECES_PER_SECOND = 4;

  double lossRate;
  long maxDelayMs = 10;
  long requests;

  /** Whether nodes answer as a release does that does not know {@link PeerMessage.Several}. */
  boolean answersAsReleased;

  private final World world;
  private final List<SimNode> nodes;

  /** {@code nodes} has the machine that each name now leads to. */
  SimNetwork(World world, List<SimNode> nodes) {
    this.world = world;
    this.nodes = nodes;
  }

  /** Every machine, the twins too. */
  List<SimNode> machines() {
    List<SimNode> machines = new ArrayList<>(nodes);
    nodes.stream().map(node -> node.twin).filter(Objects::nonNull).forEach(machines::add);
    return machines;
  }

  void heal() {
    for (SimNode machine : machines()) {
      machine.cannotReach.clear();
      machine.delayMs = 0;
      machine.bytesPerSecond = Long.MAX_VALUE;
    }
    lossRate = 0;
    maxDelayMs = 10;
  }

  Network from(SimNode sender) {
    return (member, request, listener) -> {
      requests++;
      SimNode named = nodes.get(SimNode.indexOf(member.name()));
      SimNode to = sender.hasStaleNames && named.twin != null ? named.twin : named;
      new Exchange(sender, to, request, listener).send();
      // What is under way still arrives, and the caller must ignore it.
      return () -> {};
    };
  }

  private void carry(SimNode from, SimNode to, Runnable arrive) {
    if (!from.cannotReach.contains(to) && !world.chance(lossRate)) {
      world.after(from.delayMs + to.delayMs + world.skewed(maxDelayMs), arrive);
    }
  }

  /** Encoding is slow, so only a sample of the messages goes through it. */
  private PeerMessage overTheWire(PeerMessage message) {
    return world.chance(0.02) ? PeerMessage.decode(message.encode()) : message;
  }

  /** One request and its reply. */
  private final class Exchange {
    private final SimNode from;
    private final SimNode to;
    private final PeerMessage request;
    private final Network.Listener listener;
    private final int life;
    private final long sentMs = world.nowMs();

    Exchange(SimNode from, SimNode to, PeerMessage request, Network.Listener listener) {
      this.from = from;
      this.to = to;
      this.request = request;
      this.listener = listener;
      life = from.life();
    }

    void send() {
      transfer(sizeOf(request), () -> {}, () -> carry(from, to, this::arrive));
      if (lossRate > 0 && world.chance(lossRate / 2)) {
        carry(from, to, this::arrive);
      }
    }

    private void arrive() {
      if (to.replica == null) {
        back(listener::onFailure);
      }
      to.run(() -> to.beforePeerRequest.accept(this::answer));
    }

    private void answer() {
      PeerMessage reply = reply();
      if (reply == null) {
        back(listener::onFailure);
        return;
      }
      Runnable hear =
          () -> listener.onReply(Mishearing.ofReply(world.bug, request, overTheWire(reply), from));
      transfer(sizeOf(reply), () -> back(listener::onProgress), () -> back(hear));
    }

    private PeerMessage reply() {
      PeerMessage reply = to.replica.answer(Mishearing.of(world.bug, overTheWire(request), to));
      boolean isUnknown =
          answersAsReleased && reply != null && reply.body() instanceof PeerMessage.Several;
      Promises.check(
          !isUnknown || request.body() instanceof PeerMessage.Nothing,
          () -> "an earlier release cannot read " + request.body());
      return isUnknown ? new PeerMessage(reply.greeting(), new PeerMessage.Nothing()) : reply;
    }

    private long bytesPerSecond() {
      return Math.min(from.bytesPerSecond, to.bytesPerSecond);
    }

    /** Only a thin link cares. */
    private long sizeOf(PeerMessage message) {
      return bytesPerSecond() == Long.MAX_VALUE ? 0 : message.encode().length;
    }

    /** Sends a piece at a time, each at the rate that the link has by then. */
    private void transfer(long bytes, Runnable onPiece, Runnable onEnd) {
      long piece = bytesPerSecond() / PIECES_PER_SECOND;
      if (bytes <= piece) {
        onEnd.run();
      } else {
        onPiece.run();
        world.after(1_000 / PIECES_PER_SECOND, () -> transfer(bytes - piece, onPiece, onEnd));
      }
    }

    private void back(Runnable outcome) {
      carry(
          to,
          from,
          () -> {
            boolean givenUp =
                world.bug == Bug.GIVE_UP_ON_A_SLOW_LINK && world.nowMs() - sentMs > 700;
            if (from.life() == life) {
              from.run(givenUp ? listener::onFailure : outcome);
            }
          });
    }
  }
}
