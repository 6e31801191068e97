"""Pauses one thread of a service between two instructions of the interpreter, as a scheduler may."""
import re
import subprocess
import sys
import threading
import time

launcher, java = sys.argv[1:3]
# No collection may wait for the paused thread, and the method stays interpreted until C2 has it.
JVM = """-XX:-TieredCompilation -XX:+UseSerialGC -Xms600m -Xmx600m -Xmn500m -XX:MetaspaceSize=500m
  -XX:-CreateCoredumpOnCrash -XX:ErrorFile=crash.log -cp classes Race""".split()
# test $2,%r13b; jne; cmpq $0,8(%rdx): the cell has been read once, and is about to be read again.
SECOND_READ = bytes.fromhex("41f6c502752948837a0800")


def broken(why):
    print("the case could not run:", why)
    sys.exit(2)


def send(process, text):
    process.stdin.write(text + "\n" if process.args[0] == "gdb" else text)
    process.stdin.flush()


def expect(process, text):
    if not any(text in line for line in process.stdout):
        broken(f"{process.args[0]} never said {text!r}")


def start(command):
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    timer = threading.Timer(35, process.kill)
    timer.daemon = True
    timer.start()
    return process


def second_reads(pid):
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "rb") as memory:
        for line in maps:
            if " rwx" in line:
                low, high = (int(part, 16) for part in line.split()[0].split("-"))
                memory.seek(low)
                for match in re.finditer(re.escape(SECOND_READ), memory.read(min(high - low, 4 << 20))):
                    yield low + match.start() + 6


def run(command, pause):
    service = start(command + sys.argv[3:] + JVM)
    try:
        expect(service, "ready")
        if pause:
            gdb = start(["gdb", "-q", "-nx"])
            send(gdb, "set non-stop on\nset confirm off\nset auto-solib-add off\nset debuginfod enabled off")
            send(gdb, f"handle SIGSEGV nostop noprint pass\nattach {service.pid}")
            time.sleep(3)
            for address in second_reads(service.pid):
                send(gdb, f"break *{address} if $_thread != 2")
            send(gdb, "continue -a &\necho is armed\\n")
            expect(gdb, "is armed")
            time.sleep(1)
        send(service, "x")
        if pause:
            expect(gdb, '"other" hit Breakpoint')
            send(gdb, "delete")
        time.sleep(0.5)
        send(service, "x")
        if pause:
            time.sleep(3)
            gdb.communicate("detach\nquit\n")
        lines = service.communicate()[0].splitlines()
        return [line for line in lines if re.match("done|#  SIG|# V ", line)] + [f"exit {service.returncode}"]
    finally:
        service.kill()


seeder = [launcher, "java", "--seed", "--"]
expected = run([java], True)
if expected != ["done", "exit 0"] or run(seeder, False) != expected:
    broken("plain java with the pause, or a seeder without it, failed")
got = run(seeder, True)
for _ in range(2):  # About one try in ten misses.
    got = run(seeder, True) if got == expected else got
print(*(f"expected: {line}" for line in expected), *(f"got:      {line}" for line in got), sep="\n")
sys.exit(int(got != expected))
