// Encrypted batches, in memory and in BATCH files.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/job.pb.h"

namespace keylease::client {

// Receives a serialized v1::JobPart.
using PartVisitor = std::function<absl::Status(std::string payload)>;

// The encrypted inputs of one job.
class Batch {
 public:
  virtual ~Batch() = default;
  virtual const v1::JobHeader& GetHeader() const = 0;
  virtual uint32_t GetPartCount() const = 0;
  // Visits the parts in order, and stops at the first error. May be called again.
  virtual absl::Status VisitParts(const PartVisitor& visitor) const = 0;
};

// Immutable and thread-safe. Copies share the parts.
class MemoryBatch final : public Batch {
 public:
  MemoryBatch(v1::JobHeader header, std::vector<std::string> parts);
  static absl::StatusOr<MemoryBatch> Load(const Batch& batch);

  // Joins batches that hold different inputs of the same records, under the first one's job
  // identifier. Fails with MIXED_GENERATIONS or PLAN_MISMATCH if they do not belong together.
  static absl::StatusOr<MemoryBatch> Merge(const std::vector<MemoryBatch>& batches);

  // Returns the same ciphertexts as a new job.
  MemoryBatch CopyWithNewJobId() const;
  const std::vector<std::string>& GetParts() const { return *parts_; }

  const v1::JobHeader& GetHeader() const override { return header_; }
  uint32_t GetPartCount() const override { return parts_->size(); }
  absl::Status VisitParts(const PartVisitor& visitor) const override;

 private:
  v1::JobHeader header_;
  std::shared_ptr<const std::vector<std::string>> parts_;
};

// Writes a BATCH file atomically, one part at a time.
absl::Status WriteBatchFile(const Batch& batch, const std::filesystem::path& path);

// Opens a BATCH file. Parts are read one at a time and checked against their digests.
absl::StatusOr<std::unique_ptr<Batch>> OpenBatchFile(const std::filesystem::path& path);

}  // namespace keylease::client
