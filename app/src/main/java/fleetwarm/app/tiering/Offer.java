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

/** An entry that another instance compiled, not yet checked or decoded. */
public interface Offer {
  /** The routine's name, followed by {@code @} and an instruction if the code enters at a loop. */
  String name();

  /** Returns a new reader over what {@link Payload#write} wrote. */
  ByteReader payload();

  /** The table that {@link #parts} indexes. Offers that share a table return the same object. */
  ClaimSource claims();

  int[] parts();

  /** Tells the cache whether the entry was of use here. */
  default void report(boolean useful) {}
}
