// Random records for one circuit, encrypted before the clock starts.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <set>
#include <vector>

#include "client/client.h"
#include "compiler/frontend/reference.h"

namespace keylease::bench {

struct PooledBatch {
  client::MemoryBatch batch;
  std::shared_ptr<const v1::Plan> plan;
  // The cleartext reference, as client::ResultRows lays it out.
  std::vector<double> expected_rows;
  size_t byte_count = 0;
};

// Holds one batch, until one of a later generation replaces it. Thread-safe.
class BatchSlot {
 public:
  explicit BatchSlot(PooledBatch batch)
      : batch_(std::make_shared<const PooledBatch>(std::move(batch))) {}

  // Does not wait for a replacement.
  std::shared_ptr<const PooledBatch> GetBatch() const { return batch_; }
  // Encrypts as many new records under `plan`, unless the batch has that generation already.
  absl::Status Renew(client::Client& client, const compiler::Circuit& circuit,
                     const client::BoundPlan& plan, uint64_t seed);

 private:
  std::mutex renewal_mutex_;
  std::atomic<std::shared_ptr<const PooledBatch>> batch_;
};

// The largest batch of a scenario: as many records as `slot_count` slots hold if the circuit's
// longest value is padded to a power of two. It does not follow a plan's packing, because a smaller
// ring would then do less work per job.
uint32_t GetFullRecordCount(const compiler::Circuit& circuit, size_t slot_count);

// The record counts of a tenant's batches for one circuit.
std::vector<uint32_t> DrawRecordCounts(uint32_t full_count, std::mt19937_64& random);

// Thread-safe.
class BatchPool {
 public:
  // Makes one batch for each of `record_counts`. A count of zero makes those of
  // `mix_record_counts`, or else several of one record to `full_count`, and fails unless their
  // expected outputs vary by 100 times the error bound.
  static absl::StatusOr<BatchPool> Create(client::Client& client, const compiler::Circuit& circuit,
                                          const client::BoundPlan& plan,
                                          const std::set<uint32_t>& record_counts,
                                          const std::vector<uint32_t>& mix_record_counts,
                                          uint32_t full_count, uint64_t seed);

  // `record_count` must have been given to Create. `selector` is any number.
  BatchSlot& GetSlot(uint32_t record_count, size_t selector) const;
  std::vector<BatchSlot*> ListSlots() const;

 private:
  std::map<uint32_t, std::vector<std::unique_ptr<BatchSlot>>> slots_by_record_count_;
};

}  // namespace keylease::bench
