package fleetwarm.node.http;

import fleetwarm.client.Address;
import fleetwarm.codec.MalformedException;
import fleetwarm.node.replica.Network;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.protocol.Roster.Seat;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Sealer;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replica's network: sealed messages over two links to each peer. */
public final class PeerNetwork implements Network {
  /**
   * Gossip has its own, so that it never leaves a pull without a connection. It dials anew whenever
   * pulls do, since they are first to notice that the member has moved.
   */
  private record Links(PeerLink pulls, PeerLink gossip) {}

  private final PeerFrames frames;
  private final EventLoop loop;
  private final Executor replicaThread;
  private final PeerLink.Lookups names;
  private final Consumer<String> log;
  private final Map<Seat, Links> links = new HashMap<>();

  /** {@code lookups} needs a thread for each member, or one slow name holds up the others. */
  public PeerNetwork(
      Sealer sealer,
      EventLoop loop,
      Executor lookups,
      Executor replicaThread,
      Consumer<String> log) {
    this.loop = loop;
    this.replicaThread = replicaThread;
    frames = new PeerFrames(sealer);
    this.log = log;
    names = (host, then) -> lookups.execute(() -> then.accept(lookUp(host)));
  }

  private Links linksTo(Seat member) {
    Address address = Address.parseOne(member.name());
    PeerLink gossip = new PeerLink(address, loop, names, complaint -> {}, this::stop, () -> {});
    return new Links(new PeerLink(address, loop, names, log, this::stop, gossip::drop), gossip);
  }

  /** None if the name does not resolve. It can hang too. */
  public static List<InetAddress> lookUp(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException unknown) {
      return List.of();
    }
  }

  private void stop(Error cause) {
    replicaThread.execute(
        () -> {
          throw cause;
        });
  }

  @Override
  public Runnable send(Seat member, PeerMessage request, Listener listener) {
    Links both = links.computeIfAbsent(member, this::linksTo);
    boolean isGossip =
        request.body() instanceof PeerMessage.TellUses
            || request.body() instanceof PeerMessage.TellLate;
    PeerLink link = isGossip ? both.gossip() : both.pulls();
    Sending sending = new Sending(member.index(), request, listener);
    loop.execute(() -> link.post(sending));
    return () -> loop.execute(() -> link.giveUp(sending));
  }

  @Override
  public void lookUpAgain(Seat member) {
    loop.execute(links.computeIfAbsent(member, this::linksTo).pulls()::lookUpAgain);
  }

  @Override
  public void hangUp(Seat member) {
    Links both = links.remove(member);
    if (both != null) {
      loop.execute(both.pulls()::drop);
      loop.execute(both.gossip()::drop);
    }
  }

  /** Seals and opens on the links' loop, and tells the replica on its own thread. */
  private final class Sending implements PeerLink.Exchange {
    private final int member;
    private final PeerMessage request;
    private final Listener listener;

    /** From a node that is not the member. The replica tells the operator of it. */
    private @Nullable PeerMessage stray;

    Sending(int member, PeerMessage request, Listener listener) {
      this.member = member;
      this.request = request;
      this.listener = listener;
    }

    @Override
    public byte[] seal(int refusals) {
      // Never a reader's key: its holder could then answer as a node.
      return frames.sealRequest(Math.floorMod(refusals, frames.sealer().fleetKeys()), request);
    }

    @Override
    public void onProgress() {
      replicaThread.execute(listener::onProgress);
    }

    @Override
    public boolean onReply(byte[] sent, byte[] frame) {
      PeerMessage reply;
      try {
        reply = frames.openReply(sent, frame);
      } catch (SealException | MalformedException notANode) {
        return false;
      }
      if (!reply.greeting().isFrom(member, request.greeting())) {
        stray = reply;
        return false;
      }
      replicaThread.execute(() -> listener.onReply(reply));
      return true;
    }

    @Override
    public void onFailure() {
      PeerMessage reply = stray;
      replicaThread.execute(reply == null ? listener::onFailure : () -> listener.onReply(reply));
    }
  }
}
