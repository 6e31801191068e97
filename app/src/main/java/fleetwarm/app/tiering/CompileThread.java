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

/** The thread that compiles. It starts with its first task, which a warm instance may never have. */
final class CompileThread extends Thread implements Executor {
  private static final long STACK_BYTES = 16L << 20;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private volatile boolean started;

  CompileThread() {
    super(null, null, "fleetwarm-compiler", STACK_BYTES);
    setDaemon(true);
  }

  /** Guest thread only. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!started) {
      start();
      started = true;
    }
  }

  @Override
  public void run() {
    try {
      while (true) {
        tasks.take().run();
      }
    } catch (InterruptedException e) {
      interrupt();
    }
  }

  long cpuNanos() {
    return started ? ManagementFactory.getThreadMXBean().getThreadCpuTime(getId()) : 0;
  }
}
