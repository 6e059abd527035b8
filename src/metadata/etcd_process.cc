#include "metadata/etcd_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>
#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "base/file_descriptor.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/program.h"
#include "base/status.h"
#include "metadata/mutation.h"
#include "metadata/roster.h"
#include "net/credential_monitor.h"
#include "net/identity.h"
#include "net/node.h"
#include "net/node_revocations.h"
#include "runtime/asio/name_resolver.h"

namespace keylease::metadata {
namespace {

// Each supported series, with its least patch version.
constexpr std::array<std::pair<const char*, int>, 2> kSupportedVersions = {
    {{"3.4", 23}, {"3.5", 16}}};
constexpr std::chrono::milliseconds kShutdownTimeout{300};
constexpr std::chrono::milliseconds kExitPollInterval{5};
// A transaction holds one commit of the largest size, and the leader record.
constexpr size_t kMaxTransactionOperations = kMaxCommitMutationCount + 8;
constexpr size_t kMaxRequestBytes = kMaxCommitBytes + (size_t{2} << 20);

std::vector<std::string> MakeArguments(const v1::NodeConfig& config, EtcdStartMode mode,
                                       const std::vector<v1::NodeDescription>& members,
                                       const std::string& cluster_token) {
  const v1::NodeDescription& node = config.node();
  std::vector<std::string> member_entries;
  member_entries.reserve(members.size());
  for (const v1::NodeDescription& member : members) {
    member_entries.push_back(member.name() + "=" + GetPeerUrl(member));
  }
  const bool is_sole_voter = mode == EtcdStartMode::kSoleVoter;
  std::vector<std::string> arguments = {
      "--name=" + node.name(),
      "--data-dir=" + GetEtcdDirectory(config).string(),
      "--listen-client-urls=https://" + GetBindAddress(config, node.etcd_client_address()),
      "--listen-peer-urls=https://" + GetBindAddress(config, node.etcd_peer_address()),
      "--advertise-client-urls=https://" + node.etcd_client_address(),
      "--initial-advertise-peer-urls=" + GetPeerUrl(node),
      fmt::format("--initial-cluster={}", fmt::join(member_entries, ",")),
      fmt::format("--initial-cluster-state={}",
                  mode == EtcdStartMode::kBootstrap ? "new" : "existing"),
      fmt::format("--force-new-cluster={}", is_sole_voter),
      // A sole voter would confirm writes that are on one disk.
      fmt::format("--max-txn-ops={}", is_sole_voter ? 1 : kMaxTransactionOperations),
      fmt::format("--max-request-bytes={}", kMaxRequestBytes),
      fmt::format("--client-cert-allowed-hostname={}", kEtcdClientHostName),
      fmt::format("--peer-cert-allowed-cn={}", GetRoleName(Role::kMetadata)),
      // A peer's source address need not be the one in its certificate.
      "--experimental-peer-skip-client-san-verification",
      "--enable-grpc-gateway=false",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote",
      // The check refuses additions for 5 s after a peer connects.
      "--strict-reconfig-check=false",
      // Nothing reads old revisions, and the entries since the last snapshot stay in memory.
      "--snapshot-count=5000",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=10s",
      "--quota-backend-bytes=8589934592",
      "--experimental-warning-apply-duration=1s",
      "--logger=zap",
      "--log-outputs=stderr",
      "--log-level=error",
  };
  if (!cluster_token.empty()) arguments.push_back("--initial-cluster-token=" + cluster_token);
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, config.tls().identity()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, config.tls().identity()));
    // See OpenAuthorities.
    arguments.push_back(fmt::format("{}trusted-ca-file=/proc/self/fd/{}", prefix, STDIN_FILENO));
  }
  const std::filesystem::path list_path = GetRevocationListPath(config.tls());
  if (std::error_code ignored; std::filesystem::exists(list_path, ignored)) {
    arguments.push_back("--client-crl-file=" + list_path.string());
    arguments.push_back("--peer-crl-file=" + list_path.string());
  }
  return arguments;
}

// Returns a file in memory, which becomes etcd's standard input, so a full disk prevents no start.
absl::StatusOr<FileDescriptor> OpenAuthorities(const v1::TlsFiles& files) {
  constexpr char kFileName[] = "etcd-authorities";
  KL_ASSIGN_OR_RETURN(const std::string authorities, ReadFile(files.authority_certificate()));
  KL_ASSIGN_OR_RETURN(const v1::NodeCertificates nodes, ReadNodeCertificates(files));
  KL_ASSIGN_OR_RETURN(const std::string pem, MakeEtcdAuthorities(authorities, nodes));
  FileDescriptor file(memfd_create(kFileName, MFD_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("create", kFileName, errno);
  KL_RETURN_IF_ERROR(WriteBytes(file.Get(), pem, kFileName));
  return file;
}

// Nothing is inherited, because etcd reads settings and proxies from its environment.
// One writer sends all transactions, so more than two threads only add wake-ups.
// RES_OPTIONS also makes Go use glibc's resolver. etcd allows 1.5 s for a connection, lookup
// included, and with `rotate` one of its next attempts starts at a name server that responds.
// The type of free list is 3.5's default. That release would refuse the flag, but ignores the
// variable.
std::vector<std::string> MakeEnvironment() {
  return {"GOMAXPROCS=2", "ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE=map",
          "RES_OPTIONS=rotate " + GetResolverOptions()};
}

// Runs between fork and exec, so it makes only async-signal-safe calls.
[[noreturn]] void ExecuteChild(pid_t parent_pid, char* const* arguments, char* const* environment) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  closefrom(STDERR_FILENO + 1);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid) {
    execve(arguments[0], arguments, environment);
  }
  _exit(EXIT_FAILURE);
}

// `output_descriptor` becomes both the child's standard output and its standard error.
absl::StatusOr<pid_t> StartChild(const std::filesystem::path& program,
                                 std::vector<std::string> arguments, int input_descriptor,
                                 int output_descriptor) {
  arguments.insert(arguments.begin(), program);
  const std::vector<char*> argument_pointers = MakeArgumentPointers(arguments);
  std::vector<std::string> environment = MakeEnvironment();
  const std::vector<char*> environment_pointers = MakeArgumentPointers(environment);
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return MakeFileError("start", program, errno);
  if (pid > 0) return pid;
  dup2(input_descriptor, STDIN_FILENO);
  dup2(output_descriptor, STDOUT_FILENO);
  dup2(output_descriptor, STDERR_FILENO);
  ExecuteChild(parent_pid, argument_pointers.data(), environment_pointers.data());
}

// etcd's logger writes JSON objects, but its libraries and Go's runtime write plain text.
void LogOutputLine(const std::string& line) {
  if (line.starts_with('{') && nlohmann::json::accept(line)) {
    WriteBytes(STDERR_FILENO, line + "\n", "standard error").IgnoreError();
  } else if (!line.empty()) {
    LogEvent(LogLevel::kWarning, "etcd_output", {{"text", line}});
  }
}

void ForwardOutput(const FileDescriptor& output) {
  std::string text;
  std::array<char, PIPE_BUF> buffer{};
  for (ssize_t size = 0;
       (size = TEMP_FAILURE_RETRY(read(output.Get(), buffer.data(), buffer.size()))) > 0;) {
    text.append(buffer.data(), size);
    for (size_t end = 0; (end = text.find('\n')) != text.npos; text.erase(0, end + 1)) {
      LogOutputLine(text.substr(0, end));
    }
  }
  LogOutputLine(text);
}

absl::StatusOr<std::string> ReadVersionOutput(const std::filesystem::path& program) {
  const FileDescriptor output(memfd_create("etcd-version", MFD_CLOEXEC));
  if (output.Get() < 0) return MakeFileError("start", program, errno);
  KL_ASSIGN_OR_RETURN(const pid_t pid,
                      StartChild(program, {"--version"}, STDIN_FILENO, output.Get()));
  waitpid(pid, nullptr, 0);
  std::string text(256, '\0');
  text.resize(std::max<ssize_t>(pread(output.Get(), text.data(), text.size(), 0), 0));
  return text;
}

}  // namespace

absl::Status CheckEtcdVersion(std::string_view version_output) {
  const std::string first_line(version_output.substr(0, version_output.find('\n')));
  std::vector<std::string> ranges;
  for (const auto& [series, min_patch_version] : kSupportedVersions) {
    absl::string_view patch_text = first_line;
    int patch_version = 0;
    if (absl::ConsumePrefix(&patch_text, fmt::format("etcd Version: {}.", series)) &&
        absl::SimpleAtoi(patch_text, &patch_version) && patch_version >= min_patch_version) {
      return absl::OkStatus();
    }
    ranges.push_back(fmt::format("{0}.{1} or a later {0} release", series, min_patch_version));
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("`etcd --version` prints {}, but a metadata node needs etcd {}, "
                               "because it reads and writes etcd's log",
                               QuoteText(first_line), fmt::join(ranges, ", or ")));
}

std::string_view GetStartModeName(EtcdStartMode mode) {
  constexpr std::array kNames = {"bootstrap", "join", "resume", "sole_voter"};
  return kNames[static_cast<size_t>(mode)];
}

std::filesystem::path GetEtcdDirectory(const v1::NodeConfig& config) {
  return std::filesystem::path(config.data_directory()) / "etcd";
}

absl::StatusOr<std::filesystem::path> EtcdProcess::FindProgram() {
  auto path = FindInSearchPath("etcd");
  if (!path.ok()) return AddContext(path.status(), "install the Debian package etcd-server");
  KL_ASSIGN_OR_RETURN(const std::string version_output, ReadVersionOutput(*path));
  KL_RETURN_IF_ERROR(AddContext(CheckEtcdVersion(version_output), path->string()));
  return path;
}

absl::StatusOr<std::unique_ptr<EtcdProcess>> EtcdProcess::Start(
    const std::filesystem::path& program, const v1::NodeConfig& config, EtcdStartMode mode,
    const std::vector<v1::NodeDescription>& members, const std::string& cluster_token) {
  KL_ASSIGN_OR_RETURN(const FileDescriptor authorities, OpenAuthorities(config.tls()));
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeFileError("start", program, errno);
  FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  KL_ASSIGN_OR_RETURN(const pid_t pid,
                      StartChild(program, MakeArguments(config, mode, members, cluster_token),
                                 authorities.Get(), write_end.Get()));
  return std::make_unique<EtcdProcess>(pid, std::move(read_end));
}

EtcdProcess::EtcdProcess(pid_t pid, FileDescriptor output)
    : pid_(pid), output_thread_(ForwardOutput, std::move(output)) {}

EtcdProcess::~EtcdProcess() {
  if (HasExited()) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Task<void> EtcdProcess::Stop(Runtime& runtime) {
  if (HasExited()) co_return;
  kill(pid_, SIGTERM);
  const TimePoint deadline = runtime.GetTime() + kShutdownTimeout;
  while (!HasExited()) {
    if (runtime.GetTime() >= deadline) kill(pid_, SIGKILL);
    co_await runtime.Sleep(kExitPollInterval);
  }
}

void EtcdProcess::SendSignal(int signal_number) {
  if (!HasExited()) kill(pid_, signal_number);
}

bool EtcdProcess::HasExited() {
  has_exited_ = has_exited_ || waitpid(pid_, nullptr, WNOHANG) != 0;
  return has_exited_;
}

double EtcdProcess::GetCpuSeconds() const {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid_, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return time.tv_sec + time.tv_nsec * 1e-9;
}

}  // namespace keylease::metadata
