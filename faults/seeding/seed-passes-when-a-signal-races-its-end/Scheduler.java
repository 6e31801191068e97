import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.request.EventRequest;

/** A debugger that only delays threads, as a busy machine may. It takes a port and a process id. */
public class Scheduler {
  static final String INSTANCE = "fleetwarm.app.Instance";
  static VirtualMachine vm;

  public static void main(String[] args) throws Exception {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(one -> one.transport().name().equals("dt_socket"))
            .findAny()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(args[0]);
    vm = connector.attach(arguments);
    var loading = vm.eventRequestManager().createClassPrepareRequest();
    loading.addClassFilter(INSTANCE);
    loading.enable();
    vm.resume();
    next(ClassPrepareEvent.class);
    EventRequest finishing = stopAt(INSTANCE, "finish");
    EventRequest halting = stopAt("java.lang.Runtime", "halt");
    vm.resume();

    ThreadReference guest = next(BreakpointEvent.class).thread();
    finishing.disable();
    if (args[2].equals("signal")) {
      ProcessHandle.of(Long.parseLong(args[1])).orElseThrow().destroy();
      next(BreakpointEvent.class); // The signal's thread has tried to seed, and stays there.
    }
    halting.disable();
    guest.resume();
    // To leave would let the signal's thread go on.
    ProcessHandle.of(Long.parseLong(args[1])).ifPresent(process -> process.onExit().join());
  }

  static EventRequest stopAt(String type, String method) {
    var place = vm.classesByName(type).getFirst().methodsByName(method).getFirst().location();
    EventRequest request = vm.eventRequestManager().createBreakpointRequest(place);
    request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    request.enable();
    return request;
  }

  static <T> T next(Class<T> kind) throws InterruptedException {
    while (true) {
      for (Event event : vm.eventQueue().remove()) {
        if (kind.isInstance(event)) {
          return kind.cast(event);
        }
      }
    }
  }
}
