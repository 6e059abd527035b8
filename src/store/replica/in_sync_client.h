// A store's calls to the metadata nodes, which keep its group's in-sync record.
#pragma once

#include <deque>
#include <functional>

#include "keylease/v1/in_sync.pb.h"
#include "keylease/v1/node.pb.h"
#include "net/frames/channel.h"

namespace keylease::store {

// Not thread-safe.
class InSyncClient {
 public:
  InSyncClient(Runtime& runtime, const v1::NodeConfig& config,
               std::function<uint64_t()> get_restore_epoch);

  // False for a group without metadata nodes, and for the disks of an earlier release until they
  // have a restore epoch. Every slot is then excluded.
  bool HasRecord() const { return !channels_.empty() && get_restore_epoch_() != 0; }
  // Sets the group and the restore epoch of `request`, and sends it to one node after another until
  // one succeeds or 10 s have passed. A copy of it may apply at any later time.
  Task<absl::StatusOr<v1::InSyncRecord>> Call(v1::InSyncRequest request);

 private:
  Task<absl::StatusOr<v1::InSyncRecord>> CallNode(size_t index, std::string header);

  Runtime& runtime_;
  const uint32_t group_;
  const std::function<uint64_t()> get_restore_epoch_;
  std::deque<net::Channel> channels_;
  // Of the channel that has succeeded last.
  size_t preferred_index_ = 0;
};

}  // namespace keylease::store
