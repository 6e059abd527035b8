#include "apps/keyleased/process_setup.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include "base/machine.h"
#include "base/process_tuning.h"
#include "base/status.h"
#include "net/identity.h"
#include "runtime/asio/gcm_provider.h"

namespace {

constexpr unsigned kMinGrpcCoreCount = 2;
constexpr unsigned kMaxGrpcCoreCount = 16;
unsigned grpc_core_count = kMinGrpcCoreCount;

}  // namespace

// gRPC sizes its thread pools by the machine's CPU count, ignoring affinity, and has no setting for
// them. These definitions take precedence over the shared library's. The current CPU indexes arrays
// that may have been sized before main, so it stays below the minimum count.
extern "C" unsigned gpr_cpu_num_cores() { return grpc_core_count; }
extern "C" unsigned gpr_cpu_current_cpu() {
  return static_cast<unsigned>(sched_getcpu()) % kMinGrpcCoreCount;
}

namespace keylease::daemon {
namespace {

absl::Status MakeSystemError(std::string_view action) {
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("cannot {}: {}", action, std::generic_category().message(errno)));
}

sigset_t GetShutdownSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

absl::Status ApplyAffinity(const v1::NodeDescription& node) {
  if (node.cpus().empty()) return absl::OkStatus();
  cpu_set_t mask{};
  for (const uint32_t cpu : node.cpus()) CPU_SET(cpu, &mask);
  if (sched_setaffinity(0, sizeof(mask), &mask) == 0) return absl::OkStatus();
  return MakeSystemError(fmt::format("run on the CPUs {}", fmt::join(node.cpus(), ",")));
}

}  // namespace

absl::StatusOr<std::function<void()>> Detach() {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError("create a pipe");
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("fork");
  if (pid > 0) {
    close(pipe_ends[1]);
    char byte = 0;
    _exit(TEMP_FAILURE_RETRY(read(pipe_ends[0], &byte, 1)) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  close(pipe_ends[0]);
  setsid();
  return [descriptor = pipe_ends[1]] {
    TEMP_FAILURE_RETRY(write(descriptor, "", 1));
    close(descriptor);
  };
}

absl::Status PrepareProcess(const v1::NodeDescription& node) {
  DisableDeadlockDetection();
  InstallGcmProvider();
  // A worker has its own settings, which respect its budgets.
  if (node.role() != GetRoleName(Role::kWorker)) RetainFreedMemory();
  KL_RETURN_IF_ERROR(ApplyAffinity(node));
  size_t core_count = GetAllowedCpus().size();
  if (node.thread_count() != 0) core_count = node.thread_count();
  if (node.role() == GetRoleName(Role::kMetadata)) core_count = 1;
  grpc_core_count = std::clamp<size_t>(core_count, kMinGrpcCoreCount, kMaxGrpcCoreCount);

  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);

  std::signal(SIGPIPE, SIG_IGN);
  const sigset_t signals = GetShutdownSignals();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return absl::OkStatus();
}

bool WaitForShutdown(pid_t watched_pid) {
  const sigset_t signals = GetShutdownSignals();
  const timespec poll_interval{.tv_sec = 1};
  return sigtimedwait(&signals, nullptr, &poll_interval) >= 0 ||
         (watched_pid != 0 && kill(watched_pid, 0) != 0 && errno == ESRCH);
}

}  // namespace keylease::daemon
