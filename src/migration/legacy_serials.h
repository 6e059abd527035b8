// Reads the serial numbers and revocations of the releases before 0.5.0.
//
// Those releases kept no complete list of a tenant's certificates, which cannot be converted. One
// is therefore valid without a listing, until it is revoked or its authority is retired.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <string>
#include <string_view>

namespace keylease::migration {

bool IsLegacySerial(std::string_view serial);

// Whether `revoked_serials` has `serial`, a bulk revocation, or an entry "before-UNIX_MS" or
// "epoch-UNIX_MS-NUMBER" that covers it.
bool IsLegacySerialRevoked(std::string_view serial,
                           const google::protobuf::RepeatedPtrField<std::string>& revoked_serials);

// False if the legacy `serial` is older than the authority whose own is `authority_serial`.
bool MayBeIssuedBy(std::string_view serial, std::string_view authority_serial);

}  // namespace keylease::migration
