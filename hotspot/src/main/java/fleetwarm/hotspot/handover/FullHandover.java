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
  private int[] toMove;
  private int moved;
  private boolean isSecondPass;

  FullHandover(Transfer transfer, Holdings shared) {
    this.transfer = transfer;
    shared.takeNoNewCode();
    transfer.survey();
    toMove = shared.code();
  }

  boolean isDone() {
    return isSecondPass && moved == toMove.length;
  }

  void proceed(Vm vm) {
    allowance.advance(CpuTime.ofProcessNs(), VmCompilers.timeNs());
    while (moved < toMove.length && allowance.isLeft() && Steering.backlog() == 0) {
      long startNs = CpuTime.ofThreadNs();
      long estimateNs = transfer.moveAlone(toMove[moved], vm);
      moved++;
      allowance.pay(CpuTime.ofThreadNs() - startNs, estimateNs);
    }
    if (moved == toMove.length && !isSecondPass && transfer.isIdle()) {
      beginSecondPass();
    }
  }

  private void beginSecondPass() {
    InliningBans.liftAll();
    transfer.survey();
    toMove = transfer.allCode();
    moved = 0;
    isSecondPass = true;
  }
}
