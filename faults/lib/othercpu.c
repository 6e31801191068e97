// Makes this Intel host answer CPUID as another processor would, for one JVM:
// LD_PRELOAD=othercpu.so CPU=NAME. It only hides features and changes the vendor, model and brand,
// so all code runs natively, AVX-512 too. It needs the kernel's CPUID faulting ("cpuid_fault" in
// /proc/cpuinfo).
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

enum { A, B, C, D };
enum { AVX2_ONLY, CASCADE, ICE, ALL };
static const struct cpu {
  const char *name, brand[49];
  unsigned signature, is_amd, level;
} CPUS[] =
    {
        {"haswell", "Intel(R) Xeon(R) CPU E5-2666 v3 @ 2.10GHz", 0x306F2, 0, AVX2_ONLY},
        {"broadwell", "Intel(R) Xeon(R) CPU E5-2686 v4 @ 2.10GHz", 0x406F1, 0, AVX2_ONLY},
        {"cascadelake", "Intel(R) Xeon(R) Platinum 8259CL CPU @ 2.10GHz", 0x50657, 0, CASCADE},
        {"icelake", "Intel(R) Xeon(R) Platinum 8375C CPU @ 2.10GHz", 0x606A6, 0, ICE},
        {"zen3", "AMD EPYC 7R13 Processor", 0xA00F11, 1, AVX2_ONLY},
        {"zen4", "AMD EPYC 9R14", 0xA10F11, 1, ICE},
        {"zen5", "AMD EPYC 9R45", 0xB00F21, 1, ICE},
},
  *cpu;

static void edit(unsigned leaf, unsigned sub, unsigned *r) {
  if ((leaf == 0 || leaf == 0x80000000) && cpu->is_amd) {
    memcpy(r + B, "Auth", 4), memcpy(r + D, "enti", 4), memcpy(r + C, "cAMD", 4);
  } else if (leaf == 1) {
    r[A] = cpu->signature;
  } else if (leaf == 7 && sub == 0) {
    r[D] &= ~(1u << 14 | 0xFu << 22);  // serialize; AMX and FP16
    if (cpu->level <= CASCADE)
      r[B] &= ~(1u << 21), r[C] &= ~(1u << 1 | 1u << 6 | 1u << 8 | 1u << 12 | 1u << 14);
    if (cpu->level <= CASCADE && !cpu->is_amd)
      r[B] &= ~(1u << 29), r[C] &= ~(3u << 9 | 1u << 22), r[D] &= ~(1u << 4);
    if (cpu->level == AVX2_ONLY) r[B] &= ~(3u << 16 | 1u << 28 | 3u << 30), r[C] &= ~(1u << 11);
    if (cpu->level == AVX2_ONLY && !cpu->is_amd) r[B] &= ~(3u << 23);
  } else if (leaf == 7) {
    r[A] = r[D] = 0;
  } else if (leaf == 0x80000001 && cpu == CPUS) {
    r[C] &= ~(1u << 8);  // prefetchw
  } else if (leaf == 0x80000001 && cpu->is_amd) {
    r[C] |= 3u << 6;  // SSE4A, which HotSpot never emits
  } else if (leaf >= 0x80000002 && leaf <= 0x80000004) {
    memcpy(r, cpu->brand + 16 * (leaf - 0x80000002), 16);
  } else if (leaf == 0x80000005 && cpu->is_amd) {
    r[C] = r[D] = 0x20080140;
  }
}

static void on_fault(int number, siginfo_t *info, void *context) {
  greg_t *g = ((ucontext_t *)context)->uc_mcontext.gregs;
  if (info->si_code != SI_KERNEL || *(unsigned short *)g[REG_RIP] != 0xA20F) {
    signal(number, SIG_DFL);
    return;
  }
  int saved = errno;
  unsigned r[4];
  Dl_info where;
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
  // The JVM asks from generated code. Its library uses CPUID only as a fence, which need not fault
  // again.
  if (!dladdr((void *)g[REG_RIP], &where) || !strstr(where.dli_fname, "libjvm")) {
    __cpuid_count(g[REG_RAX], g[REG_RCX], r[A], r[B], r[C], r[D]);
    edit(g[REG_RAX], g[REG_RCX], r);
    g[REG_RAX] = r[A], g[REG_RBX] = r[B], g[REG_RCX] = r[C], g[REG_RDX] = r[D], g[REG_RIP] += 2;
    syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  }
  errno = saved;
}

__attribute__((constructor)) static void start(void) {
  const char *name = getenv("CPU");
  if (!name || !*name || strcmp(program_invocation_short_name, "java")) return;
  for (unsigned i = 0; i < sizeof CPUS / sizeof *CPUS; i++)
    if (!strcmp(name, CPUS[i].name)) cpu = CPUS + i;
  struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
  if (!cpu || sigaction(SIGSEGV, &action, 0) || syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0))
    _exit(97);
}
