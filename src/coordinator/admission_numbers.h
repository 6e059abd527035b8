// Admission numbers, which decide when input objects may be deleted, and the bytes under them.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "keylease/v1/job.pb.h"

namespace keylease::coordinator {

// An admission number is held from a job's admission until its outcome, or until the admission
// expires. A job is accepted only with a held admission number, and admission numbers increase,
// also from one epoch to the next. So once the present state is durable, no input below
// GetLowWatermark() can ever be referenced again.
//
// An upload counts for its tenant until it can be deleted: a job's own input until the outcome, and
// a repeated or abandoned upload until the low watermark has passed its admission number.
class AdmissionNumbers {
 public:
  explicit AdmissionNumbers(uint64_t epoch) : epoch_(epoch) {}

  std::string IssueAdmissionNumber() {
    return *held_admission_numbers_.insert(FormatAdmissionNumber(next_number_++)).first;
  }
  // For an open job of an earlier epoch.
  void HoldJobAdmissionNumber(const v1::JobRecord& job);
  // At the job's outcome.
  void ReleaseJobAdmissionNumber(const v1::JobRecord& job);
  // For an admission that ends without a job.
  void ReleaseAdmissionNumber(const std::string& admission_number);

  std::string GetLowWatermark() const {
    return held_admission_numbers_.empty() ? FormatAdmissionNumber(next_number_)
                                           : *held_admission_numbers_.begin();
  }

  // `admission_number` must be held.
  void ChargeUpload(const std::string& tenant, const std::string& admission_number,
                    uint64_t byte_count);
  uint64_t GetTenantBytes(const std::string& tenant) const;
  uint64_t GetAdmissionNumberBytes(const std::string& admission_number) const;

 private:
  struct Charge {
    std::string tenant;
    uint64_t byte_count = 0;
  };
  using Charges = std::map<std::string, Charge>;

  std::string FormatAdmissionNumber(uint64_t number) const;
  // Removes at most the charge's bytes, and the charge once it has none.
  void ReduceCharge(Charges::iterator charge, uint64_t byte_count);

  const uint64_t epoch_;
  uint64_t next_number_ = 0;
  std::set<std::string> held_admission_numbers_;
  Charges charges_by_admission_number_;
  absl::flat_hash_map<std::string, uint64_t> bytes_by_tenant_;
};

}  // namespace keylease::coordinator
