#include "metadata/in_sync_service.h"

#include <fmt/format.h>

#include <utility>

#include "base/format_version.h"
#include "base/status.h"
#include "tenancy/object_names.h"

namespace keylease::metadata {
namespace {

constexpr uint32_t kInSyncRecordVersion = 1;
constexpr uint32_t kSlotCount = 3;
constexpr int kMaxAttemptCount = 8;
constexpr std::chrono::seconds kRequestTimeout{5};

uint64_t ComputeChecksum(const std::string& key, v1::InSyncRecord record) {
  record.clear_checksum();
  return ComputeKeyChecksum(key, record.SerializeAsString());
}

// The record of an absent key has no slots.
absl::StatusOr<v1::InSyncRecord> ParseRecord(const std::string& key, const std::string& bytes) {
  v1::InSyncRecord record;
  if (bytes.empty()) return record;
  if (!record.ParseFromString(bytes) || record.checksum() != ComputeChecksum(key, record)) {
    return MakeError(ErrorCode::kDataLoss, key + " does not match its checksum");
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion(key, record.format_version(), kInSyncRecordVersion));
  return record;
}

// Returns whether `record` must be written.
absl::StatusOr<bool> ApplyRequest(Runtime& runtime, const v1::InSyncRequest& request,
                                  v1::InSyncRecord& record) {
  if (record.membership_epoch() > request.membership_epoch()) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("store group {} is at epoch {}, and this store at {}", request.group(),
                    record.membership_epoch(), request.membership_epoch()));
  }
  const auto exclude = [&](v1::InSyncRecord::Slot& slot) {
    slot.set_grant_id(runtime.GenerateRandom() | 1);
    if (slot.exclusion_id() == 0) slot.set_exclusion_id(slot.grant_id());
  };
  const bool is_new =
      record.slots_size() != kSlotCount || record.membership_epoch() < request.membership_epoch();
  if (is_new) {
    const v1::InSyncRecord previous = std::exchange(record, {});
    record.set_format_version(kInSyncRecordVersion);
    record.set_membership_epoch(request.membership_epoch());
    for (int index = 0; std::cmp_less(index, kSlotCount); ++index) {
      v1::InSyncRecord::Slot& slot = *record.add_slots();
      exclude(slot);
      slot.set_was_in_sync(index < previous.slots_size() &&
                           previous.slots(index).exclusion_id() == 0);
    }
  }
  if (request.has_excluded_slot()) {
    exclude(*record.mutable_slots(static_cast<int>(request.excluded_slot())));
  } else if (request.has_inclusion()) {
    v1::InSyncRecord::Slot& slot =
        *record.mutable_slots(static_cast<int>(request.inclusion().slot()));
    if (slot.grant_id() == request.inclusion().grant_id()) slot.clear_exclusion_id();
  }
  return is_new || request.change_case() != v1::InSyncRequest::CHANGE_NOT_SET;
}

Task<absl::StatusOr<v1::InSyncRecord>> UpdateRecord(Runtime& runtime, EtcdMember& member,
                                                    v1::InSyncRequest request) {
  const std::string key =
      fmt::format("{}{}/{:016x}", kInSyncRoot, request.group(), request.restore_epoch());
  KL_CO_ASSIGN_OR_RETURN(std::string stored, co_await member.ReadValue(key, kRequestTimeout));
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    KL_CO_ASSIGN_OR_RETURN(v1::InSyncRecord record, ParseRecord(key, stored));
    KL_CO_ASSIGN_OR_RETURN(const bool needs_write, ApplyRequest(runtime, request, record));
    if (!needs_write) co_return record;
    record.set_checksum(ComputeChecksum(key, record));
    etcd::TxnRequest transaction = MakeGuardedTransaction(key, std::move(stored));
    AddPut(key, record.SerializeAsString(), transaction);
    // With a second operation, the transaction exceeds the limit of a sole voter.
    transaction.add_success()->mutable_request_range()->set_key(key);
    transaction.add_failure()->mutable_request_range()->set_key(key);
    KL_CO_ASSIGN_OR_RETURN(const etcd::TxnResponse response,
                           co_await member.RunTransaction(std::move(transaction), kRequestTimeout));
    if (response.succeeded()) co_return record;
    const auto& values = response.responses(0).response_range().kvs();
    stored = values.empty() ? "" : values[0].value();
  }
  co_return MakeError(ErrorCode::kUnavailable, "other requests keep changing " + key);
}

}  // namespace

net::Message MakeInSyncResponse(const absl::StatusOr<v1::InSyncRecord>& record) {
  v1::InSyncResponse response;
  if (record.ok()) {
    *response.mutable_record() = *record;
  } else {
    *response.mutable_error() = ToErrorProto(record.status());
  }
  return net::Message{response.SerializeAsString()};
}

Task<net::Message> HandleInSyncRequest(Runtime& runtime, EtcdMember& member, net::Message message) {
  v1::InSyncRequest request;
  if (!request.ParseFromString(message.header) || request.excluded_slot() >= kSlotCount ||
      request.inclusion().slot() >= kSlotCount) {
    co_return MakeInSyncResponse(
        MakeError(ErrorCode::kInvalidArgument,
                  fmt::format("a request of {} bytes is malformed", message.header.size())));
  }
  co_return MakeInSyncResponse(co_await UpdateRecord(runtime, member, std::move(request)));
}

Task<absl::Status> DeleteInSyncRecords(EtcdMember& member) {
  etcd::TxnRequest request;
  etcd::DeleteRangeRequest& range = *request.add_success()->mutable_request_delete_range();
  range.set_key(kInSyncRoot);
  range.set_range_end(GetPrefixEnd(kInSyncRoot));
  co_return (co_await member.RunTransaction(std::move(request), kRequestTimeout)).status();
}

}  // namespace keylease::metadata
