package fleetwarm.node.http;

import fleetwarm.client.Address;
import fleetwarm.codec.MalformedException;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Network;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Sealer;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The replica's network: sealed messages over a link to each peer. */
public final class PeerNetwork implements Network {
  private final PeerFrames frames;
  private final EventLoop loop;
  private final Executor replicaThread;
  private final List<PeerLink> links;

  /** {@code lookups} needs a thread for each member, or one slow name holds up the others. */
  public PeerNetwork(
      Members members,
      Sealer sealer,
      EventLoop loop,
      Executor lookups,
      Executor replicaThread,
      Consumer<String> log) {
    this.loop = loop;
    this.replicaThread = replicaThread;
    frames = new PeerFrames(sealer);
    links =
        members.names().stream()
            .map(
                name ->
                    new PeerLink(Address.parseList(name).get(0), loop, lookups, log, this::stop))
            .toList();
  }

  private void stop(Error cause) {
    replicaThread.execute(
        () -> {
          throw cause;
        });
  }

  @Override
  public Runnable send(int member, PeerMessage request, Listener listener) {
    PeerLink link = links.get(member);
    Sending sending = new Sending(request, listener);
    loop.execute(() -> link.post(sending));
    return () -> loop.execute(() -> link.giveUp(sending));
  }

  @Override
  public void lookUpAgain(int member) {
    loop.execute(links.get(member)::lookUpAgain);
  }

  /** Seals and opens on the links' loop, and tells the replica on its own thread. */
  private final class Sending implements PeerLink.Exchange {
    private final PeerMessage request;
    private final Listener listener;
    private byte[] sent = new byte[0];

    Sending(PeerMessage request, Listener listener) {
      this.request = request;
      this.listener = listener;
    }

    @Override
    public byte[] seal(int refusals) {
      // Never a reader's key: its holder could then answer as a node.
      sent = frames.sealRequest(Math.floorMod(refusals, frames.sealer().fleetKeys()), request);
      return sent;
    }

    @Override
    public void onProgress() {
      replicaThread.execute(listener::onProgress);
    }

    @Override
    public void onReply(byte[] frame) {
      try {
        PeerMessage reply = frames.openReply(sent, frame);
        replicaThread.execute(() -> listener.onReply(reply));
      } catch (SealException | MalformedException e) {
        onFailure();
      }
    }

    @Override
    public void onFailure() {
      replicaThread.execute(listener::onFailure);
    }
  }
}
