#include "gateway/compiler_process.h"

#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <fstream>
#include <new>
#include <optional>
#include <system_error>
#include <thread>

#include "base/byte_size.h"
#include "base/file_descriptor.h"
#include "base/logging.h"
#include "base/process_tuning.h"
#include "base/program.h"
#include "base/status.h"
#include "gateway/compilation.h"

namespace keylease::gateway {
namespace {

constexpr int kOutOfMemoryExitCode = 3;
// The dynamic loader's, if it misses a library or a symbol.
constexpr int kLoaderFailureExitCode = 127;
constexpr size_t kMaxLoggedErrorBytes = 4096;
constexpr int kMaxOomScoreAdjustment = 1000;
constexpr std::chrono::seconds kRetryHint{5};
constexpr std::chrono::milliseconds kPollInterval{20};
// A sanitizer's shadow memory alone exceeds any limit.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

absl::Status MakeStartError(int error_number) {
  return MakeError(ErrorCode::kOverloaded,
                   "the gateway cannot start its compiler process: " +
                       std::generic_category().message(error_number),
                   kRetryHint);
}

absl::StatusOr<pid_t> SpawnCompiler(const std::string& program, uint64_t memory_limit_bytes,
                                    const FileDescriptor& input, const FileDescriptor& output,
                                    const FileDescriptor& error_output) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.Get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.Get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_output.Get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::vector<std::string> arguments = {"keyleased", kCompilerProcessOption,
                                        std::to_string(memory_limit_bytes)};
  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, program.c_str(), &actions, nullptr,
                                       MakeArgumentPointers(arguments).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeStartError(error_number);
  return pid;
}

std::optional<std::chrono::nanoseconds> ReadCpuTime(pid_t pid) {
  clockid_t clock_id = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Returns the wait status. A compiler waits for nothing, so one that uses no CPU time is stopped or
// deadlocked. Only the intervals count as idle time, which excludes a pause of this process.
absl::StatusOr<int> WaitForCompiler(pid_t pid, std::chrono::seconds idle_timeout) {
  // If the kernel refuses this call, each poll lasts its whole interval.
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  int wait_status = 0;
  std::optional<std::chrono::nanoseconds> cpu_time;
  for (std::chrono::milliseconds idle_time{}; idle_time < idle_timeout;) {
    pollfd exit_event{.fd = process.Get(), .events = POLLIN};
    poll(&exit_event, 1, static_cast<int>(kPollInterval.count()));
    if (waitpid(pid, &wait_status, WNOHANG) != 0) return wait_status;
    const auto previous_cpu_time = std::exchange(cpu_time, ReadCpuTime(pid));
    idle_time += kPollInterval;
    if (!cpu_time || cpu_time != previous_cpu_time) idle_time = {};
  }
  LogEvent(LogLevel::kWarning, "idle_compiler_process_killed", {{"pid", pid}});
  kill(pid, SIGKILL);
  // A process in an uninterruptible wait, as for a hung disk, ends only after that wait.
  std::thread([pid] { TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0)); }).detach();
  return MakeError(
      ErrorCode::kOverloaded,
      fmt::format("the gateway's compiler process used no CPU time for {} s", idle_timeout.count()),
      kRetryHint);
}

void LogErrorOutput(const FileDescriptor& error_output) {
  std::string text(kMaxLoggedErrorBytes, '\0');
  const ssize_t size = pread(error_output.Get(), text.data(), text.size(), 0);
  if (size <= 0) return;
  text.resize(size);
  LogEvent(LogLevel::kWarning, "compiler_process_output", {{"text", text}});
}

absl::Status CheckWaitStatus(int wait_status, uint64_t memory_limit_bytes) {
  if (wait_status == 0) return absl::OkStatus();
  if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == kOutOfMemoryExitCode) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("compiling the circuit takes more memory than the gateway has for "
                                 "it, at most {}; split the circuit, or ask for larger gateways",
                                 FormatByteSize(memory_limit_bytes)));
  }
  if (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGKILL) {
    return MakeError(ErrorCode::kOverloaded,
                     "the gateway's compiler process was killed, probably for lack of memory",
                     kRetryHint);
  }
  return MakeError(
      ErrorCode::kInternal,
      fmt::format("the gateway's compiler process failed with wait status {}", wait_status));
}

}  // namespace

absl::StatusOr<v1::CompilationResponse> RunCompilerProcess(const std::string& program,
                                                           const v1::CompilationRequest& request,
                                                           uint64_t memory_limit_bytes,
                                                           std::chrono::seconds idle_timeout) {
  const FileDescriptor input(memfd_create("compilation-request", MFD_CLOEXEC));
  const FileDescriptor output(memfd_create("compilation-response", MFD_CLOEXEC));
  const FileDescriptor error_output(memfd_create("compilation-errors", MFD_CLOEXEC));
  if (!input.IsOpen() || !output.IsOpen() || !error_output.IsOpen() ||
      !request.SerializeToFileDescriptor(input.Get())) {
    return MakeStartError(errno);
  }
  lseek(input.Get(), 0, SEEK_SET);
  KL_ASSIGN_OR_RETURN(const pid_t pid,
                      SpawnCompiler(program, memory_limit_bytes, input, output, error_output));
  KL_ASSIGN_OR_RETURN(const int wait_status, WaitForCompiler(pid, idle_timeout));
  LogErrorOutput(error_output);
  // An installation can remove the libraries of a running program. Only this process still has
  // them.
  if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == kLoaderFailureExitCode) {
    LogEvent(LogLevel::kWarning, "compiling_without_memory_limit",
             {{"error", "the gateway's shared libraries were replaced; restart the gateway"}});
    return ExecuteCompilation(request);
  }
  KL_RETURN_IF_ERROR(CheckWaitStatus(wait_status, memory_limit_bytes));
  lseek(output.Get(), 0, SEEK_SET);
  v1::CompilationResponse response;
  // With SIGCHLD ignored, only the response shows whether the process has succeeded.
  if (response.ParseFromFileDescriptor(output.Get()) && response.ByteSizeLong() > 0)
    return response;
  return MakeError(ErrorCode::kInternal, "the gateway's compiler process gave no response");
}

int ServeCompilation(uint64_t memory_limit_bytes) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // If the machine runs out of memory, the kernel kills the largest compiler instead of a node.
  std::ofstream("/proc/self/oom_score_adj") << kMaxOomScoreAdjustment;
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = std::min<rlim_t>(limit.rlim_cur, memory_limit_bytes);
  if (!kIsSanitized && setrlimit(RLIMIT_DATA, &limit) != 0) return EXIT_FAILURE;
  std::set_new_handler([] { _exit(kOutOfMemoryExitCode); });
  DisableDeadlockDetection();
  v1::CompilationRequest request;
  if (!request.ParseFromFileDescriptor(STDIN_FILENO)) return EXIT_FAILURE;
  try {
    const bool is_written = ExecuteCompilation(request).SerializeToFileDescriptor(STDOUT_FILENO);
    return is_written ? EXIT_SUCCESS : EXIT_FAILURE;
  } catch (const std::bad_alloc&) {
    return kOutOfMemoryExitCode;
  }
}

}  // namespace keylease::gateway
