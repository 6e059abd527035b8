#include "bench/driver/fault_injector.h"

#include <fmt/format.h>

#include <csignal>

#include "base/status.h"

namespace keylease::bench {
namespace {

constexpr double kFaultSeconds = 10;

}  // namespace

absl::StatusOr<std::string> InjectFault(const deployment::LocalCluster& cluster,
                                        const ClusterMonitor& monitor, const Event& event,
                                        const std::stop_token& stop) {
  const std::optional<std::string> name = monitor.FindBusiestNode(event.role);
  if (!name) return fmt::format("none: no {} was serving", GetRoleName(event.role));
  const bool is_kill = event.kind == EventKind::kKill;
  KL_RETURN_IF_ERROR(is_kill ? cluster.KillNodes({*name}) : cluster.SignalNode(*name, SIGSTOP));
  RunClock().SleepUntil(kFaultSeconds, stop);
  absl::Status status = is_kill ? cluster.StartNodes({*name}) : cluster.SignalNode(*name, SIGCONT);
  // An overlapping fault may have killed the paused node, and will restart it.
  if (is_kill && !status.ok()) return status;
  return *name;
}

}  // namespace keylease::bench
