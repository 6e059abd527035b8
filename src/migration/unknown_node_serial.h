// Releases before 0.4.0 gave a node a random serial number, which is all that etcd can refuse such
// a certificate by. If the cluster directory lacked the node's current certificate at its
// conversion, the node's CertificateSet has a marker, which no later renewal or removal hides. A
// second marker records that the certificate was found. Both are serial numbers that no certificate
// has.
#pragma once

#include <filesystem>
#include <string_view>

#include "keylease/v1/ledger.pb.h"

namespace keylease::migration {

inline constexpr uint64_t kUnknownSerialMarker = 1;
inline constexpr uint64_t kFoundSerialMarker = 2;

bool IsSerialMarker(std::string_view serial);
// Whether `serial` is of a release before 0.4.0.
bool IsUntimedRandomSerial(std::string_view serial);

// Whether the directory `cluster_path` of an earlier release may lack such a certificate of
// `node_name`. `set` has the certificates that it has recorded.
bool MayLackCertificate(const std::filesystem::path& cluster_path, const std::string& node_name,
                        const v1::CertificateSet& set);

// Whether `set` has only the first marker, as listed or as revoked.
bool HasUnknownSerial(const v1::CertificateSet& set);

}  // namespace keylease::migration
