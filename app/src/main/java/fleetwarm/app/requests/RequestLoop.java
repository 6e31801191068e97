package fleetwarm.app.requests;

import java.io.IOException;

/** Brings requests to a handler, and lets it work between them and while none is waiting. */
public interface RequestLoop {
  /** Runs on the guest thread until the requests end or {@link #stop} is called. */
  void run(Handler handler) throws IOException, InterruptedException;

  /** Makes an idle loop call {@link Handler#work}. Any thread may call it. */
  void wake();

  /** Makes {@link #run} return once the work in hand is answered. Any thread may call it. */
  void stop();
}
