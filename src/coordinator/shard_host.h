// Runs a shard on the term's event loop, or on one of its own.
#pragma once

#include <functional>
#include <memory>

#include "coordinator/cell_registry.h"
#include "coordinator/loop_bridge.h"
#include "coordinator/shard/shard.h"

namespace keylease::coordinator {

// Each call returns a new client for `runtime`, which knows no store group. Thread-safe.
using StoreClientFactory =
    std::function<std::unique_ptr<store::ObjectStore>(Runtime& runtime, bool is_background)>;

// Used on the term's loop, to which the shard's two links lead.
class ShardHost {
 public:
  struct Dependencies {
    Runtime& runtime;
    const v1::NodeConfig& config;
    CellRegistry& cell;
    SchedulerLink& scheduler;
    const StoreClientFactory& create_store_client;
  };

  // Without `own_runtime`, the shard runs on the term's loop and calls its links directly.
  ShardHost(const Dependencies& dependencies, Runtime* own_runtime, CellRecords records);
  ShardHost(const ShardHost&) = delete;
  // Does not wait for another loop. A shard that outlives its term can commit nothing.
  ~ShardHost();

  // Calls `function(Shard&)` on the shard's loop. It must own what it uses.
  template <typename Function>
  void Post(Function function) {
    if (!bridge_) return function(*shard_->shard);
    bridge_->Send([hosted = shard_.get(), function = std::move(function)]() mutable {
      function(*hosted->shard);
    });
  }

  // The same for a function that returns a task, which may refer to the function's captures.
  template <typename Function, typename Result = std::invoke_result_t<Function&, Shard&>>
  Result Call(Function function) {
    auto start = [hosted = shard_.get(), function = std::move(function)]() mutable {
      return function(*hosted->shard);
    };
    return bridge_ ? bridge_->Call(std::move(start)) : CallLocally(std::move(start));
  }

 private:
  // Belongs to the shard's loop.
  struct HostedShard {
    std::unique_ptr<MetadataLink> remote_metadata;
    std::unique_ptr<SchedulerLink> remote_scheduler;
    std::unique_ptr<store::ObjectStore> stores;
    std::optional<Shard> shard;
  };

  template <typename Start>
  static std::invoke_result_t<Start&> CallLocally(Start start) {
    co_return co_await start();
  }

  Runtime* const own_runtime_;
  std::unique_ptr<HostedShard> shard_ = std::make_unique<HostedShard>();
  // Both are null for a shard on the term's loop.
  BridgeEnd::Pointer bridge_;
  BridgeEnd::Pointer shard_end_;
};

}  // namespace keylease::coordinator
