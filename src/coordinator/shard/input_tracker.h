// Issues admission numbers, counts the bytes of inputs and results under them, and deletes the
// inputs.
#pragma once

#include <array>
#include <string>

#include "absl/container/btree_map.h"
#include "absl/container/node_hash_map.h"
#include "coordinator/shard/registry.h"
#include "coordinator/shard/shard_context.h"

namespace keylease::coordinator {

// A job's inputs are stored under its tenant and its admission number. The number is held from the
// admission until the outcome, or until the admission ends without a job. A job is accepted only
// with a held number, and a tenant's numbers increase, also across epochs and moves. So once the
// present state is durable, no input below the tenant's lowest held number can be referenced again,
// and one range deletion covers them all.
class InputTracker {
 public:
  InputTracker(const ShardContext& context, const Registry& registry);

  // Holds it, with a charge of `byte_count`.
  std::string IssueAdmissionNumber(const std::string& tenant, uint64_t byte_count);
  // For an open job of an earlier epoch.
  void HoldJob(const v1::JobRecord& job);

  // Sets what a held number counts toward its tenant's input quota.
  void SetCharge(const std::string& tenant, const std::string& admission_number,
                 uint64_t byte_count);
  uint64_t GetChargedBytes(const std::string& tenant) { return GetTenant(tenant).byte_count; }

  // Sets the size of the results for which a held number keeps room in the stores.
  void ReserveResults(const std::string& tenant, const std::string& admission_number,
                      uint64_t byte_count);
  uint64_t GetReservedResultBytes(const std::string& tenant) {
    return GetTenant(tenant).result_bytes;
  }
  // The same two, for all tenants together.
  uint64_t GetTotalChargedBytes() const { return total_charged_bytes_; }
  uint64_t GetTotalReservedResultBytes() const { return total_result_bytes_; }
  // The inputs that the stores' last report may count as used, and that need no tenant's deletion:
  // the charged ones, and those that were released in the last seconds.
  uint64_t GetReclaimableBytes() const;
  // Whether that may lack the uploads of an earlier shard's admissions, which are being deleted.
  bool MayHaveUnknownUploads() const { return unknown_upload_interval_count_ > 0; }
  // Adds `byte_count` to GetTotalReservedResultBytes until the stores have had time to report an
  // object that is written now.
  void ReserveUntilSpaceReport(uint64_t byte_count);

  // At the job's outcome. Its own inputs stop counting at once, and repeated uploads once they have
  // been deleted.
  void ReleaseJob(const v1::JobRecord& job);
  // For an admission that ends without a job. Its uploads count until they have been deleted.
  void ReleaseAdmission(const std::string& tenant, const std::string& admission_number) {
    ReleaseNumber(tenant, admission_number, /*freed_bytes=*/0);
  }

  // Whether a range deletion has covered the inputs of a job that has an outcome.
  bool AreInputsDeleted(const v1::JobRecord& job);

 private:
  struct Number {
    uint64_t charged_bytes = 0;
    uint64_t result_bytes = 0;
    // Otherwise its uploads are being deleted.
    bool is_held = true;
  };
  struct Tenant {
    std::string FormatNextNumber() const;

    // What this shard's numbers start with, and its entry of ShardContext::admission_counters.
    std::string number_prefix;
    uint64_t* counter = nullptr;
    absl::btree_map<std::string, Number> numbers;
    // The sums over them.
    uint64_t byte_count = 0;
    uint64_t result_bytes = 0;
    // The inputs of all lower admission numbers have been deleted.
    std::string deleted_end;
    bool is_deleting = false;
  };

  Tenant& GetTenant(const std::string& name);
  void SetChargedBytes(Tenant& tenant, Number& number, uint64_t byte_count);
  void SetResultBytes(Tenant& tenant, Number& number, uint64_t byte_count);
  void ReleaseNumber(const std::string& tenant_name, const std::string& admission_number,
                     uint64_t freed_bytes);
  void StartDeletions();
  Task<void> DeleteReleasedInputs(std::string tenant_name, std::string end);
  Task<void> DeleteUploads(std::string tenant_name, std::string admission_number);

  const ShardContext& context_;
  const Registry& registry_;
  absl::node_hash_map<std::string, Tenant> tenants_;
  uint64_t total_charged_bytes_ = 0;
  uint64_t total_result_bytes_ = 0;
  // The released charges of the present call interval of StartDeletions, and of earlier ones. They
  // cover the deletion, the stores' reclamation of the space, and their next report.
  std::array<uint64_t, 6> released_bytes_{};
  size_t unknown_upload_interval_count_ =
      registry_.GetTenants().empty() ? 0 : released_bytes_.size();
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
