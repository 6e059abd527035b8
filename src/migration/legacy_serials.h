// Reads the serial numbers and revocations of the releases before 0.5.0.
//
// Those releases kept no complete list of a tenant's certificates, which cannot be converted. One
// is therefore valid without a listing, until it is revoked or its authority is retired.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace keylease::migration {

bool IsLegacySerial(std::string_view serial);

// Whether `revoked_serials` has `serial`, a bulk revocation, or an entry "before-UNIX_MS" or
// "epoch-UNIX_MS-NUMBER" that covers it.
bool IsLegacySerialRevoked(std::string_view serial,
                           const google::protobuf::RepeatedPtrField<std::string>& revoked_serials);

// False if the legacy `serial` is older than the authority whose own is `authority_serial`.
bool MayBeIssuedBy(std::string_view serial, std::string_view authority_serial);

// Release 0.4.0 derived a node's serial numbers in blocks of 16, and began the next block at each
// revocation. Returns those that it may have issued and that `revoked_serials` lacks.
std::vector<std::string> ListDerivedNodeSerials(std::string_view authority_serial,
                                                std::string_view node_name,
                                                const std::set<uint64_t>& revoked_serials);

}  // namespace keylease::migration
