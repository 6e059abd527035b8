// What the components of a worker share.
#pragma once

#include "keylease/v1/worker.pb.h"
#include "runtime/synchronization.h"
#include "store/client/object_store.h"
#include "worker/keys/key_disk_cache.h"
#include "worker/payload_exchange.h"
#include "worker/peer_client.h"
#include "worker/worker_options.h"

namespace keylease::worker {

// Collects what the scheduler has not been told yet.
class ReportBuffer {
 public:
  explicit ReportBuffer(Executor& executor) : changed_(executor) {}

  v1::WorkerReport& GetReport() {
    if (!std::exchange(has_report_, true)) changed_.NotifyAll();
    return report_;
  }
  // Finishes once GetReport has been called since the last TakeReport.
  Task<void> WaitForReport() {
    while (!has_report_) co_await changed_.Wait();
  }
  v1::WorkerReport TakeReport() {
    has_report_ = false;
    return std::exchange(report_, {});
  }

 private:
  v1::WorkerReport report_;
  bool has_report_ = false;
  Condition changed_;
};

// A component that takes an Environment is for use on the loop only.
struct Environment {
  Runtime& runtime;
  const WorkerOptions& options;
  store::ObjectStore& stores;
  PeerClient& peers;
  PayloadExchange& payloads;
  KeyDiskCache& key_disk_cache;
  ReportBuffer& reports;
};

}  // namespace keylease::worker
