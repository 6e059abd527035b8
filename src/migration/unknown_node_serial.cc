#include "migration/unknown_node_serial.h"

#include <algorithm>

#include "base/file_io.h"
#include "net/pki.h"

namespace keylease::migration {

bool IsSerialMarker(std::string_view serial) {
  return ParseSerial(serial) == kUnknownSerialMarker || ParseSerial(serial) == kFoundSerialMarker;
}

// Its first digit is 1, and that of the derived serial numbers of release 0.4.0 is 2.
bool IsUntimedRandomSerial(std::string_view serial) { return ParseSerial(serial) >> 60 == 1; }

bool MayLackCertificate(const std::filesystem::path& cluster_path, const std::string& node_name,
                        const v1::CertificateSet& set) {
  if (std::ranges::none_of(
          ListCertificates(ReadFile(cluster_path / "authority/certificate.pem").value_or("")),
          IsUntimedRandomSerial, &CertificateInfo::serial)) {
    return false;
  }
  // Release 0.4.0 recorded the certificate that a running node presented, without its authority.
  if (std::ranges::count(set.certificates(), 0, &v1::ListedCertificate::authority_id) > 0) {
    return false;
  }
  // It wrote this file when it replaced a certificate that it lacked.
  std::error_code ignored;
  if (exists(cluster_path / "authority/issued" / node_name / "unknown-serial", ignored))
    return true;
  const std::filesystem::path node_directory = cluster_path / "nodes" / node_name;
  return exists(node_directory, ignored) && !exists(node_directory / "identity.pem", ignored) &&
         std::ranges::all_of(set.certificates(), [](const v1::ListedCertificate& certificate) {
           return IsUntimedRandomSerial(FormatSerial(certificate.serial()));
         });
}

bool HasUnknownSerial(const v1::CertificateSet& set) {
  const auto has_marker = [&](uint64_t marker) {
    return std::ranges::count(set.certificates(), marker, &v1::ListedCertificate::serial) > 0 ||
           std::ranges::count(set.revoked_serials(), FormatSerial(marker)) > 0;
  };
  return has_marker(kUnknownSerialMarker) && !has_marker(kFoundSerialMarker);
}

}  // namespace keylease::migration
