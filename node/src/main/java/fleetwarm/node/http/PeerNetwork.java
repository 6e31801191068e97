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

/** The replica's network: sealed messages over one connection to each peer. */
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
  public void call(
      int member, PeerMessage request, Consumer<PeerMessage> onReply, Runnable onFailure) {
    Runnable fail = () -> replicaThread.execute(onFailure);
    loop.execute(
        () -> {
          byte[] sent = frames.sealRequest(request);
          Consumer<byte[]> open = frame -> open(sent, frame, onReply, fail);
          links.get(member).post(new PeerLink.Exchange(sent, open, fail));
        });
  }

  private void open(byte[] sent, byte[] frame, Consumer<PeerMessage> onReply, Runnable fail) {
    try {
      PeerMessage reply = frames.openReply(sent, frame);
      replicaThread.execute(() -> onReply.accept(reply));
    } catch (SealException | MalformedException e) {
      fail.run();
    }
  }
}
