// The etcd child process of a metadata node.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file_descriptor.h"
#include "keylease/v1/node.pb.h"
#include "runtime/runtime.h"

namespace keylease::metadata {

enum class EtcdStartMode {
  // An empty directory, in a new cluster.
  kBootstrap,
  // An empty directory, after this member was added to a running cluster.
  kJoin,
  // An existing log.
  kResume,
  // An existing log, with every other member removed and the transactions of shards refused.
  kSoleVoter,
};

// Refuses a release of etcd whose log format and flags have not been tested.
absl::Status CheckEtcdVersion(std::string_view version_output);

std::string_view GetStartModeName(EtcdStartMode mode);
std::filesystem::path GetEtcdDirectory(const v1::NodeConfig& config);

// The kernel kills the child when the thread that started it ends, so that killing the supervisor
// leaves no etcd behind. Not thread-safe.
class EtcdProcess {
 public:
  // Returns the `etcd` program in PATH, if CheckEtcdVersion accepts it.
  static absl::StatusOr<std::filesystem::path> FindProgram();

  // `members` is the initial membership, for kBootstrap and kJoin. `cluster_token` is for
  // kBootstrap.
  static absl::StatusOr<std::unique_ptr<EtcdProcess>> Start(
      const std::filesystem::path& program, const v1::NodeConfig& config, EtcdStartMode mode,
      const std::vector<v1::NodeDescription>& members, const std::string& cluster_token);

  // `output` is the pipe to which the process writes its log.
  EtcdProcess(pid_t pid, FileDescriptor output);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  // Kills the process.
  ~EtcdProcess();

  // Gives a leader a moment to transfer its leadership. The process has exited afterwards.
  Task<void> Stop(Runtime& runtime);
  // Does nothing once the process has exited.
  void SendSignal(int signal_number);

  bool HasExited();
  // User and system time, or zero once the process has ended.
  double GetCpuSeconds() const;

 private:
  const pid_t pid_;
  bool has_exited_ = false;
  // It ends with the process.
  std::jthread output_thread_;
};

}  // namespace keylease::metadata
