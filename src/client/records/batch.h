// Encrypted batches, in memory and in BATCH files.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file_io.h"
#include "client/records/row_labels.h"
#include "keylease/v1/job.pb.h"

namespace keylease::client {

// Receives a serialized v1::JobPart.
using PartVisitor = std::function<absl::Status(std::string payload)>;

// The encrypted inputs of one job.
class Batch {
 public:
  virtual ~Batch() = default;

  const v1::JobHeader& GetHeader() const { return header_; }
  const v1::LabelBinding& GetLabelBinding() const { return label_binding_; }
  // Null if the batch has no labels, or was read from a file, which holds only their binding.
  const SharedLabels& GetLabels() const { return labels_; }
  // `labels` are null, or those that `binding` identifies. Call it before the batch is shared.
  void SetLabels(v1::LabelBinding binding, SharedLabels labels);

  // Call it before the batch is shared.
  void SetSkipTag(std::string skip_tag) { header_.set_skip_tag(std::move(skip_tag)); }
  // Call it before the batch is shared.
  void SetTargetLabelTags(const std::vector<std::string>& tags) {
    header_.mutable_target_label_tags()->Assign(tags.begin(), tags.end());
  }

  // Whether this process encrypted the batch with only some of its plan's inputs.
  bool IsPartial() const { return is_partial_; }
  // Call it before the batch is shared.
  void SetPartial(bool is_partial) { is_partial_ = is_partial; }

  // `request_hmac` is as in JobHeader. Call it before the batch is shared.
  void SetJobId(std::string job_id, std::string request_hmac = {});

  virtual uint32_t GetPartCount() const = 0;
  // Visits the parts in order, and stops at the first error. May be called again.
  virtual absl::Status VisitParts(const PartVisitor& visitor) const = 0;
  // The same, but may pass an empty payload for a part in `stored_indexes` instead of computing it.
  virtual absl::Status VisitMissingParts(const std::set<uint32_t>& /*stored_indexes*/,
                                         const PartVisitor& visitor) const {
    return VisitParts(visitor);
  }

 protected:
  explicit Batch(v1::JobHeader header) : header_(std::move(header)) {}

 private:
  v1::JobHeader header_;
  v1::LabelBinding label_binding_;
  SharedLabels labels_;
  bool is_partial_ = false;
};

// Immutable and thread-safe. Copies share the parts.
class MemoryBatch final : public Batch {
 public:
  MemoryBatch(v1::JobHeader header, std::vector<std::string> parts);
  static absl::StatusOr<MemoryBatch> Load(const Batch& batch);

  // Joins batches that hold different inputs of the same records, under a job identifier that
  // depends on all of theirs. Fails with MIXED_GENERATIONS, PLAN_MISMATCH or INVALID_INPUT if they
  // do not belong together. A batch without labels takes those of the others, unless they have
  // skipped rows.
  static absl::StatusOr<MemoryBatch> Merge(const std::vector<MemoryBatch>& batches);

  // Returns the same ciphertexts as a new job.
  MemoryBatch CopyWithNewJobId() const;
  const std::vector<std::string>& GetParts() const { return *parts_; }

  uint32_t GetPartCount() const override { return parts_->size(); }
  absl::Status VisitParts(const PartVisitor& visitor) const override;

 private:
  std::shared_ptr<const std::vector<std::string>> parts_;
};

// Appends the content of a BATCH file, one part at a time.
absl::Status AppendBatch(const Batch& batch, OutputFile& file);
// Writes a BATCH file atomically, one part at a time.
absl::Status WriteBatchFile(const Batch& batch, const std::filesystem::path& path);

// Opens a BATCH file. Parts are read one at a time and checked against their digests.
absl::StatusOr<std::unique_ptr<Batch>> OpenBatchFile(const std::filesystem::path& path);

// The content of a BATCH file, in memory.
absl::StatusOr<std::string> SerializeBatch(const Batch& batch);
absl::StatusOr<MemoryBatch> ParseBatch(std::string content);

}  // namespace keylease::client
