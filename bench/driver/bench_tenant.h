// One tenant of a benchmark: its client, keys and pre-encrypted batches.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "bench/driver/batch_pool.h"
#include "bench/driver/bench_cluster.h"
#include "bench/driver/keyset.h"
#include "bench/workload/workload.h"
#include "client/records/reference_rows.h"

namespace keylease::bench {

enum class KeysetKind {
  // Only the slices that the key-aware plans read.
  kSlices,
  // Whole keysets, for the key-aware or the conventional plans.
  kWholeKeyAware,
  kWholeConventional,
};

struct TenantSpec {
  // These two must outlive the tenant.
  const WorkloadTenant* workload;
  const std::vector<compiler::Circuit>* circuits;
  // Per circuit, the `record_count` of its events.
  std::vector<std::set<uint32_t>> record_counts;
  ckks::ParameterChoice parameters;
  KeysetKind keyset_kind;
  uint64_t seed;
  v1::TenantSettings settings;
};

// Thread-safe.
class BenchTenant {
 public:
  // Registers the tenant and its circuits, uploads its keys and encrypts its batches. The name in
  // the cluster is derived from `spec`, and a tenant that an earlier run left keeps its keys.
  static absl::StatusOr<std::unique_ptr<BenchTenant>> Create(const BenchCluster& cluster,
                                                             TenantSpec spec);
  explicit BenchTenant(TenantSpec spec) : spec_(std::move(spec)) {}

  const std::string& GetId() const { return id_; }
  client::Client& GetClient() const { return *client_; }

  BatchSlot& GetBatchSlot(const Event& job, size_t selector) const;
  // Brings one of its slots to the current generation, as a client does after a refusal.
  absl::Status RenewBatch(size_t circuit_index, BatchSlot& slot) const;

  // Creates the next generation, and then renews all batches. `before_activation` runs once the
  // keys are uploaded.
  absl::Status RotateKeys(const std::function<absl::Status()>& before_activation);

  // Decrypts with the client's checks, and compares with the cleartext reference.
  absl::StatusOr<client::MeasuredError> MeasureError(const PooledBatch& batch,
                                                     const client::JobResult& result) const;

 private:
  absl::Status GenerateKeys(client::ProgressCallback progress) const;
  absl::StatusOr<client::BoundPlan> GetPlan(size_t circuit_index) const;
  absl::Status EncryptBatches();

  const TenantSpec spec_;
  std::string id_;
  std::unique_ptr<client::Client> client_;
  std::mutex rotation_mutex_;
  // By circuit.
  std::vector<BatchPool> pools_;
  mutable std::atomic<uint64_t> renewal_count_ = 0;
};

}  // namespace keylease::bench
