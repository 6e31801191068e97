package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.install.InliningBans;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;

/**
 * Has a {@link Transfer} move all code, for a build whose shared code is slow. The first pass moves
 * the shared code, the hottest first. The second moves all that C2 has made here until then, since
 * it could not inline a callee that had no profile yet. See journal/repairing-a-slow-build.md.
 */
final class FullHandover {
  private final Transfer transfer;
  private final Allowance allowance = new Allowance(CpuTime.ofProcessNs(), VmCompilers.timeNs());
  private int[] compileIds;
  private int next;
  private boolean isSecondPass;

  FullHandover(Transfer transfer, Holdings shared) {
    this.transfer = transfer;
    shared.takeNoNewCode();
    compileIds = shared.code();
    transfer.survey();
  }

  boolean isDone() {
    return isSecondPass && next == compileIds.length;
  }

  void proceed(Vm vm) {
    allowance.advance(CpuTime.ofProcessNs(), VmCompilers.timeNs());
    while (next < compileIds.length && allowance.isLeft() && Steering.backlog() == 0) {
      long startNs = CpuTime.ofThreadNs();
      long estimateNs = transfer.moveAlone(compileIds[next], vm);
      next++;
      allowance.pay(CpuTime.ofThreadNs() - startNs, estimateNs);
    }
    if (next == compileIds.length && !isSecondPass && transfer.isIdle()) {
      InliningBans.liftAll();
      transfer.survey();
      compileIds = transfer.allCode();
      next = 0;
      isSecondPass = true;
    }
  }
}
