// The order of serial numbers, by which a revocation covers certificates that no record lists.
//
// The serial number of an authority or a client has the bits 01, 42 bits of Unix milliseconds and
// 20 random bits. The random ones of earlier releases are lower, and count as issued at time zero.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace keylease {

// Uses the lowest 20 bits of `random_bits`.
std::string FormatTimedSerial(uint64_t issue_unix_ms, uint64_t random_bits);
uint64_t GetIssueUnixMilliseconds(std::string_view serial);

// Returns the entry of a tenant's `revoked_serials` that revokes every certificate issued before
// `bound_unix_ms`.
std::string FormatRevocationBound(uint64_t bound_unix_ms);
// Returns the highest bound in `revoked_serials`, or zero.
uint64_t FindRevocationBound(
    const google::protobuf::RepeatedPtrField<std::string>& revoked_serials);

}  // namespace keylease
