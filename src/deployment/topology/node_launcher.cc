#include "deployment/topology/node_launcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <deque>
#include <fstream>

#include "base/file_io.h"
#include "base/program.h"
#include "base/status.h"

namespace keylease::deployment {
namespace {

constexpr char kDaemonName[] = "keyleased";

absl::StatusOr<std::filesystem::path> FindDaemon(const LaunchOptions& options) {
  if (!options.daemon_path.empty()) return options.daemon_path;
  return FindCompanionProgram(kDaemonName);
}

// A node outlives its caller, and /proc shows its environment. KEYLEASE_PASSPHRASE_COMMAND may
// contain the passphrase too.
std::vector<std::string> CopyEnvironmentWithoutPassphrase() {
  std::vector<std::string> variables;
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("KEYLEASE_PASSPHRASE")) {
      variables.emplace_back(*variable);
    }
  }
  return variables;
}

// The node inherits no descriptor, so that it keeps no pipe of the caller's open.
absl::StatusOr<pid_t> Spawn(std::vector<std::string> arguments,
                            const std::filesystem::path& log_path) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, kSharedFileMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::vector<std::string> environment = CopyEnvironmentWithoutPassphrase();
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, arguments[0].c_str(), &actions, nullptr,
                  MakeArgumentPointers(arguments).data(), MakeArgumentPointers(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeFileError("start", arguments[0], error_number);
  return pid;
}

absl::StatusOr<pid_t> SpawnNode(const ClusterDirectory& directory, const v1::NodeDescription& node,
                                const LaunchOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::filesystem::path daemon_path, FindDaemon(options));
  const std::filesystem::path log_path = directory.GetLogPath(node.name());
  const std::filesystem::path pid_path = directory.GetPidPath(node.name());
  KL_RETURN_IF_ERROR(CreateDirectories(log_path.parent_path()));
  KL_RETURN_IF_ERROR(CreateDirectories(pid_path.parent_path()));
  std::vector<std::string> arguments = {
      daemon_path,  node.role(), "--config",     directory.GetConfigPath(node.name()),
      "--pid-file", pid_path,    "--rotate-log", log_path,
      "--detach"};
  if (options.exit_with_caller) arguments.push_back(fmt::format("--exit-with-pid={}", getpid()));
  return Spawn(std::move(arguments), log_path);
}

}  // namespace

absl::Status LaunchNodes(const ClusterDirectory& directory,
                         const std::vector<v1::NodeDescription>& nodes,
                         const LaunchOptions& options) {
  absl::Status status;
  std::vector<pid_t> pids;
  for (const v1::NodeDescription& node : nodes) {
    const absl::StatusOr<pid_t> pid = SpawnNode(directory, node, options);
    status = pid.status();
    if (!status.ok()) break;
    pids.push_back(*pid);
  }
  // With --detach, the first process exits with the outcome of the start.
  for (size_t index = 0; index < pids.size(); ++index) {
    int wait_status = 0;
    TEMP_FAILURE_RETRY(waitpid(pids[index], &wait_status, 0));
    if (wait_status == 0) continue;
    const std::string& name = nodes[index].name();
    status.Update(
        MakeError(ErrorCode::kFailedPrecondition,
                  fmt::format("{} did not start: {}", name, ReadLogTail(directory, name, 1))));
  }
  return status;
}

std::string ReadLogTail(const ClusterDirectory& directory, const std::string& node_name,
                        size_t line_count) {
  std::ifstream log(directory.GetLogPath(node_name));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > line_count) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace keylease::deployment
