#include "store/client/protocol.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/crc32c.h"
#include "base/identifiers.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

uint32_t ComputeBoundsChecksum(std::string_view begin, std::string_view end) {
  return ExtendCrc32c(ExtendCrc32c(begin.size(), begin), end);
}

}  // namespace

absl::Status ValidateObjectName(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameSize && name.front() != '\xff') {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("object name {} must have 1 to {} bytes and not start with 0xFF",
                               QuoteText(name), kMaxNameSize));
}

absl::Status ValidateObjectSize(std::string_view name, size_t size) {
  if (size <= kMaxObjectSize) return absl::OkStatus();
  return MakeObjectError(ErrorCode::kLimitExceeded, name,
                         fmt::format("has {} bytes; the limit is {}", size, kMaxObjectSize));
}

absl::Status ValidateListLimit(size_t limit) {
  if (limit > 0 && limit <= kMaxListLimit) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("limit is {}, but must be 1 to {}", limit, kMaxListLimit));
}

absl::Status ValidateRange(std::string_view begin, std::string_view end) {
  const size_t max_bound_size = kMaxNameSize + 1;
  if (begin.size() <= max_bound_size && end.size() <= max_bound_size) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("the bounds of a name range have {} and {} bytes; the limit is {}",
                               begin.size(), end.size(), max_bound_size));
}

absl::Status ValidateByteRange(std::string_view name, uint64_t size, uint64_t offset,
                               uint64_t length) {
  if (offset <= size && length <= size - offset) return absl::OkStatus();
  return MakeObjectError(
      ErrorCode::kInvalidArgument, name,
      fmt::format("has {} bytes, but offset is {} and length is {}", size, offset, length));
}

v1::ObjectReference MakeReference(uint32_t group, const v1::StoredObject& object) {
  v1::ObjectReference reference;
  reference.set_group(group);
  reference.set_name(object.name());
  reference.set_size(object.size());
  reference.set_digest(object.digest());
  return reference;
}

v1::NameRange MakeRange(std::string begin, std::string end) {
  v1::NameRange range;
  range.set_begin(std::move(begin));
  range.set_end(std::move(end));
  return range;
}

v1::NameRange MakeRange(std::string_view name) {
  return MakeRange(std::string(name), GetNameSuccessor(name));
}

v1::NameRange MakeTombstone(std::string begin, std::string end) {
  const uint32_t checksum = ComputeBoundsChecksum(begin, end);
  v1::NameRange tombstone = MakeRange(std::move(begin), std::move(end));
  tombstone.set_checksum(checksum);
  return tombstone;
}

absl::Status VerifyTombstone(const v1::NameRange& tombstone) {
  if (!tombstone.has_checksum() ||
      tombstone.checksum() == ComputeBoundsChecksum(tombstone.begin(), tombstone.end())) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kDataLoss,
                   fmt::format("the tombstone from {} to {} does not match its checksum",
                               QuoteText(tombstone.begin()), QuoteText(tombstone.end())));
}

bool IsTenantRange(std::string_view begin, std::string_view end) {
  if (!begin.ends_with('/') || end != GetPrefixEnd(begin)) return false;
  std::string_view tenant = begin.substr(0, begin.size() - 1);
  tenant.remove_prefix(tenant.rfind('/') + 1);
  return begin == GetTenantPrefix(tenant) || begin == GetTenantInputPrefix(tenant);
}

bool IsAllowedAfterSeal(const v1::WriteRequest& request) {
  return std::ranges::all_of(request.changes(), [](const v1::StoreChange& change) {
    return IsTenantRange(change.delete_range().begin(), change.delete_range().end());
  });
}

absl::Status MakeObjectError(ErrorCode code, std::string_view name, std::string_view predicate) {
  return MakeError(code, fmt::format("object {} {}", QuoteText(name), predicate));
}

absl::Status MakeDeletedError(std::string_view name) {
  return MakeObjectError(ErrorCode::kDeleted, name, "was deleted");
}

absl::Status MakeNotFoundError(std::string_view name) {
  return MakeObjectError(ErrorCode::kNotFound, name, "does not exist");
}

}  // namespace keylease::store
