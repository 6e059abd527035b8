#include "store/replica/in_sync_client.h"

#include "base/status.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"
#include "store/client/protocol.h"

namespace keylease::store {
namespace {

constexpr std::chrono::seconds kTimeout{10};
// A request that etcd has sent to a lost leader never returns, so attempts overlap.
constexpr std::chrono::milliseconds kMinHedgeDelay{100};
constexpr std::chrono::milliseconds kMaxHedgeDelay{300};

}  // namespace

InSyncClient::InSyncClient(Runtime& runtime, const v1::NodeConfig& config,
                           std::function<uint64_t()> get_restore_epoch)
    : runtime_(runtime),
      group_(config.node().store_group()),
      get_restore_epoch_(std::move(get_restore_epoch)) {
  for (const v1::NodeDescription& node : GetPeers(config, Role::kMetadata)) {
    channels_.emplace_back(runtime, GetEndpoint(node));
  }
}

Task<absl::StatusOr<v1::InSyncRecord>> InSyncClient::CallNode(size_t index, std::string header) {
  KL_CO_ASSIGN_OR_RETURN(const net::Message message,
                         co_await channels_[index].Call({std::move(header)}));
  v1::InSyncResponse response;
  if (response.ParseFromString(message.header)) {
    KL_CO_RETURN_IF_ERROR(FromErrorProto(response.error()));
    if (response.record().slots_size() == kReplicaCount) co_return response.record();
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      channels_[index].GetServer().address + " sent a malformed response");
}

Task<absl::StatusOr<v1::InSyncRecord>> InSyncClient::Call(v1::InSyncRequest request) {
  request.set_group(group_);
  request.set_restore_epoch(get_restore_epoch_());
  const std::string header = request.SerializeAsString();
  const TimePoint deadline = runtime_.GetTime() + kTimeout;
  const size_t first_index = preferred_index_;
  absl::StatusOr<v1::InSyncRecord> result = MakeTimeoutError(kTimeout);
  // Each attempt adds one when its hedge delay ends, and in the first round when it fails.
  AsyncQueue<size_t> finished_attempts(runtime_);
  TaskGroup tasks;
  Duration delay = kMinHedgeDelay;
  for (size_t attempt = 0; !result.ok() && runtime_.GetTime() < deadline; ++attempt) {
    const size_t index = (first_index + attempt) % channels_.size();
    tasks.Spawn(ForwardResult(CallNode(index, header), [&, attempt, index](auto record) {
      if (result.ok()) return;
      result = std::move(record);
      if (result.ok()) preferred_index_ = index;
      if (result.ok() || attempt + 1 < channels_.size()) finished_attempts.Push(attempt);
    }));
    tasks.Spawn(ForwardResult(ReturnAfter(runtime_, delay, attempt),
                              [&](size_t finished) { finished_attempts.Push(finished); }));
    while (!result.ok()) {
      if (co_await finished_attempts.Pop() == attempt) break;
    }
    delay = std::min<Duration>(2 * delay, kMaxHedgeDelay);
  }
  co_return result;
}

}  // namespace keylease::store
