// The order of serial numbers, by which a revocation covers certificates that no record lists.
//
// The serial number of an authority or a client has the bits 01, 42 bits of Unix milliseconds and
// 20 random bits. The random ones of earlier releases are lower, and count as issued at time zero.
//
// A restore may lose every record of a certificate whose time is in the future, so no bound is
// known to cover it. An epoch does: 16 of the random bits of the tenant's later serial numbers are
// a hash of the epoch and of the other bits, and a serial number without that hash is revoked.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace keylease {

// Uses the lowest 20 bits of `random_bits`, or only 4 of them unless `epoch` is empty.
std::string FormatTimedSerial(uint64_t issue_unix_ms, uint64_t random_bits,
                              std::string_view epoch = "");
uint64_t GetIssueUnixMilliseconds(std::string_view serial);

// Returns the entry of a tenant's `revoked_serials` that revokes every certificate issued before
// `bound_unix_ms`.
std::string FormatRevocationBound(uint64_t bound_unix_ms);
// Returns the highest bound in `revoked_serials`, or zero.
uint64_t FindRevocationBound(
    const google::protobuf::RepeatedPtrField<std::string>& revoked_serials);

// Returns the entry of `revoked_serials` that begins an epoch. The one with the highest
// `bound_unix_ms` applies. `restore_id` identifies the tenant's latest restore.
std::string FormatRevocationEpoch(uint64_t bound_unix_ms, uint64_t restore_id);
bool HasRestoreId(std::string_view epoch, uint64_t restore_id);
// Returns the entry of the epoch that applies, or an empty string.
std::string FindRevocationEpoch(
    const google::protobuf::RepeatedPtrField<std::string>& revoked_serials);

// Whether `serial` precedes `bound_unix_ms`, or lacks the hash of a nonempty `epoch`.
bool IsRevokedByBound(std::string_view serial, uint64_t bound_unix_ms, std::string_view epoch);

}  // namespace keylease
