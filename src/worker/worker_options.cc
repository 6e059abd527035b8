#include "worker/worker_options.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "base/byte_size.h"
#include "base/machine.h"
#include "base/status.h"
#include "plan/task_memory.h"

namespace keylease::worker {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kMaxTransferBytes = 64 * kMebibyte;
constexpr uint64_t kMaxIdleBlockBytes = 512 * kMebibyte;
constexpr uint64_t kMinManifestBudgetBytes = 8 * kMebibyte;
constexpr uint64_t kMinPlanBudgetBytes = 32 * kMebibyte;
constexpr uint64_t kMinTableBudgetBytes = 64 * kMebibyte;

absl::Status ApplyTuning(const std::string& name, const std::string& value,
                         WorkerOptions& options) {
  if (name == "worker.key_storage") {
    KL_ASSIGN_OR_RETURN(options.key_storage, ckks::ParseKeyStorage(value));
    return absl::OkStatus();
  }
  if (name == "worker.disk_cache") {
    KL_ASSIGN_OR_RETURN(options.disk_cache_bytes, ParseByteSize(value));
    return absl::OkStatus();
  }
  if (name == "worker.min_parallel_ring_degree" &&
      absl::SimpleAtoi(value, &options.min_parallel_ring_degree)) {
    return absl::OkStatus();
  }
  if (name == "worker.max_shared_chunks" &&
      absl::SimpleAtoi(value, &options.max_shared_chunk_count) &&
      options.max_shared_chunk_count > 0) {
    return absl::OkStatus();
  }
  if (name == "worker.linear_checks" && (value == "on" || value == "off")) {
    options.uses_linear_checks = value == "on";
    return absl::OkStatus();
  }
  // A cluster's configuration files may still name this retired switch.
  if (name == "worker.batch_scheduling") return absl::OkStatus();
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("invalid tuning entry {}={}; workers accept worker.key_storage=NAME, "
                  "worker.disk_cache=SIZE, worker.linear_checks=on|off, "
                  "worker.min_parallel_ring_degree=INTEGER and "
                  "worker.max_shared_chunks=INTEGER",
                  name, value));
}

}  // namespace

absl::StatusOr<WorkerOptions> WorkerOptions::FromConfig(const v1::NodeConfig& config) {
  const v1::NodeDescription& node = config.node();
  if (node.key_budget_bytes() == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("key_budget_bytes of worker {} must be positive", node.name()));
  }
  WorkerOptions options;
  options.key_budget_bytes = node.key_budget_bytes();
  options.thread_count = node.thread_count() > 0 ? node.thread_count() : GetAllowedCpus().size();

  const bool is_default = node.workspace_budget_bytes() == 0;
  const uint64_t budget = is_default ? plan::GetDefaultWorkspaceBytes(node.key_budget_bytes())
                                     : node.workspace_budget_bytes();
  options.workspace_budget_bytes = budget;
  options.transfer_bytes = std::min(budget / 16, kMaxTransferBytes);
  options.idle_block_bytes = std::min(budget / 8, kMaxIdleBlockBytes);
  options.task_workspace_bytes = budget - 2 * options.transfer_bytes - options.idle_block_bytes;
  const auto take_share = [&](uint64_t divisor, uint64_t min_bytes) {
    const uint64_t byte_count = std::max(budget / divisor, min_bytes);
    options.catalog_share_bytes += byte_count - min_bytes;
    return byte_count;
  };
  options.manifest_budget_bytes = take_share(128, kMinManifestBudgetBytes);
  options.plan_budget_bytes = take_share(16, kMinPlanBudgetBytes);
  options.table_budget_bytes = take_share(16, kMinTableBudgetBytes);
  options.task_workspace_bytes -= options.catalog_share_bytes;
  options.max_task_workspace_bytes =
      options.task_workspace_bytes + (is_default ? options.key_budget_bytes : 0);

  for (const auto& [name, value] : config.settings().tuning()) {
    if (name.starts_with("worker.")) KL_RETURN_IF_ERROR(ApplyTuning(name, value, options));
  }
  return options;
}

}  // namespace keylease::worker
