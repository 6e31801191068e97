package fleetwarm.hotspot.instance;

import fleetwarm.claims.Ledger;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.memory.NativeMemory;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.seeder.Seeder;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Transport;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Wires together the parts that share code, and runs them on the gate's thread until the exit. */
final class Work implements Monitor.Source {
  private final Instance instance;
  private final World world;
  private final Methods methods;
  private final Sharing<World> sharing;
  private final Gatekeeper gate;
  private final Role role;
  private final Runnable wake = new Wake();

  private Work(Instance instance, Options options, Transport transport) {
    this.instance = instance;
    world = new World(new Vm(instance.instrumentation));
    methods = new Methods(world, options.seed);
    sharing =
        Sharing.start(
            new Ledger<>(world, new JvmClaims()),
            methods,
            new Sharing.Wiring(transport, wake, new NativeMemory(), NativeMemory.BUDGET_BYTES),
            System.nanoTime());
    Vm.initializeBoxCaches();
    gate = new Gatekeeper(world, sharing, methods);
    role =
        options.seed
            ? Seeder.start(world.vm, sharing, methods, options.publicPatterns, wake, instance.log)
            : Role.READER;
  }

  static void share(Instance instance, Options options, Transport transport, Monitor monitor)
      throws InterruptedException {
    new Work(instance, options, transport).run(monitor);
  }

  private void run(Monitor monitor) {
    Explainer explainer = new Explainer(sharing, world, methods, role, wake);
    try {
      while (!instance.exiting || !role.finish(System.nanoTime(), instance.hurried)) {
        long pauseNs = gate.work();
        role.work(System.nanoTime());
        explainer.work(System.nanoTime());
        monitor.work(this, System.nanoTime());
        if (!sharing.hasWork()) {
          // An interrupt from the service would end every pause at once.
          var unused = Thread.interrupted();
          LockSupport.parkNanos(pauseNs);
        }
      }
    } finally {
      explainer.close();
      sharing.close();
      monitor.sample(this);
    }
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    MethodSlot.Totals totals = methods.totals;
    sharing.addStatistics(statistics);
    role.addStatistics(statistics);
    statistics.put("install_ms", totals.installNs / 1e6);
    statistics.put("frames_deoptimized", totals.exits);
    statistics.put("installs", totals.installs);
    statistics.put("poll_ms", gate.lookNs / 1e6);
    statistics.put("displaced", totals.displaced);
    statistics.put("wrong_guesses", totals.wrongGuesses);
    statistics.put("refused_by_vm", totals.refusedByVm);
    statistics.put("left_to_c2", totals.leftToC2);
  }

  private final class Wake implements Runnable {
    @Override
    public void run() {
      instance.wake();
    }
  }
}
