package fleetwarm.node;

import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Quotas;
import fleetwarm.protocol.FleetKey;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** What a node is started with. */
public record Settings(
    InetSocketAddress listen,
    Members members,
    Path data,
    FleetKey key,
    boolean acceptLoss,
    Quotas quotas) {}
