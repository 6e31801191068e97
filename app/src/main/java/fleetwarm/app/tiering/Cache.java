package fleetwarm.app.tiering;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Receiver;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.optimizer.Optimizer;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.Received;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.claims.StaticClaim;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodeReader;
import fleetwarm.runtime.code.CodeWriter;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The cache as tiering sees it. No method but {@link #close} may wait for the network. */
public interface Cache {
  /** Starts to hand entries to {@link Tiering#offer}. */
  void start(Tiering tiering);

  /** Called on the compile thread. */
  void publish(String name, long hotness, byte[] payload, List<List<byte[]>> parts);

  /** Asks for more variants of a routine that is hot and has none that can go in. */
  default void requestVariants(String name) {}

  default void addStatistics(Map<String, Number> statistics) {}

  /** Saves what it can of the publishes, within its deadlines. */
  default void close() {}
}
