package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.install.InliningBans;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.List;

/**
 * Has a {@link Transfer} move all code, for a build whose shared code is slow. The first pass moves
 * the shared code, the hottest first. The second moves all that C2 has made here until then, since
 * it could not inline a callee that had no profile yet. Each begins with a {@link CallGraph}, so as
 * to leave long recursions alone. See journal/repairing-a-slow-build.md.
 */
final class FullHandover {
  private final Transfer transfer;
  private final Allowance allowance = new Allowance(CpuTime.ofProcessNs(), VmCompilers.timeNs());
  private CallGraph calls = new CallGraph();
  private int[] toRead;
  private int[] toMove;
  private int read;
  private int moved;
  private boolean isSecondPass;

  FullHandover(Transfer transfer, Holdings shared) {
    this.transfer = transfer;
    shared.takeNoNewCode();
    transfer.survey();
    toRead = transfer.allCode();
    toMove = shared.code();
  }

  boolean isDone() {
    return isSecondPass && moved == toMove.length;
  }

  void proceed(Vm vm) {
    allowance.advance(CpuTime.ofProcessNs(), VmCompilers.timeNs());
    while (moved < toMove.length && allowance.isLeft() && Steering.backlog() == 0) {
      long startNs = CpuTime.ofThreadNs();
      long estimateNs = 0;
      if (read < toRead.length) {
        readNext(vm);
      } else {
        estimateNs = transfer.moveAlone(toMove[moved], calls, vm);
        moved++;
      }
      allowance.pay(CpuTime.ofThreadNs() - startNs, estimateNs);
    }
    if (moved == toMove.length && (isSecondPass || transfer.isIdle())) {
      calls = new CallGraph();
      if (!isSecondPass) {
        beginSecondPass();
      }
    }
  }

  private void readNext(Vm vm) {
    for (VmMethod method : transfer.membersOf(List.of(toRead[read]), vm)) {
      calls.add(method);
    }
    if (++read == toRead.length) {
      calls.findCycles();
    }
  }

  private void beginSecondPass() {
    InliningBans.liftAll();
    transfer.survey();
    toRead = transfer.allCode();
    toMove = toRead;
    read = 0;
    moved = 0;
    isSecondPass = true;
  }
}
