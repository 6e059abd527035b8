// Certificates and ports for tests that start servers in their own process.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <random>
#include <stdexcept>
#include <string>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "net/grpc/rpc.h"
#include "net/pki.h"
#include "tests/support/failed_test_logs.h"

namespace keylease::test {

// Unlike GenerateRandomBytes, these differ between processes that run one simulation.
inline std::string GenerateUnseededBytes(size_t byte_count) {
  std::random_device device;
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(device());
  return bytes;
}

// A directory that is removed with its content on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directories(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    KeepLogsOfFailedTest(path_);
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }
  const std::filesystem::path& GetPath() const { return path_; }

 private:
  const std::filesystem::path path_ = std::filesystem::temp_directory_path() /
                                      ("keylease-test-" + EncodeHex(GenerateUnseededBytes(6)));
};

class TestAuthority {
 public:
  v1::TlsFiles IssueFiles(Role role, const std::string& name,
                          std::chrono::seconds validity = kDefaultCertificateValidity) const {
    const Credential credential =
        IssueCertificate(authority_.GetIdentityPem(), {role, name, {"127.0.0.1"}, validity})
            .value();
    v1::TlsFiles files;
    files.set_authority_certificate(WritePem("authority", authority_.certificate));
    files.set_identity(WritePem(credential.serial, credential.GetIdentityPem()));
    return files;
  }

  TlsContext IssueContext(Role role, const std::string& name) const {
    return TlsContext::Load(IssueFiles(role, name)).value();
  }

 private:
  std::string WritePem(const std::string& stem, const std::string& content) const {
    const std::filesystem::path path = directory_.GetPath() / (stem + ".pem");
    const absl::Status status = WriteFileAtomically(path, content, kPrivateFileMode);
    if (!status.ok()) throw std::runtime_error(status.ToString());
    return path;
  }

  const TemporaryDirectory directory_;
  const Credential authority_ = CreateAuthority().value();
};

// Returns a free "host:port" on a random loopback host, so that concurrent tests do not collide.
inline std::string PickLoopbackAddress() {
  const std::string random = GenerateUnseededBytes(2);
  const uint8_t third_octet = random[0];
  const uint8_t fourth_octet = 1 + static_cast<uint8_t>(random[1]) % 254;
  sockaddr_in address{.sin_family = AF_INET};
  address.sin_addr.s_addr = htonl(0x7F010000 | third_octet << 8 | fourth_octet);
  socklen_t size = sizeof(address);
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const bool is_bound = bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) == 0 &&
                        getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0;
  close(descriptor);
  if (!is_bound) throw std::runtime_error("cannot bind a loopback port");
  return "127.1." + std::to_string(third_octet) + "." + std::to_string(fourth_octet) + ":" +
         std::to_string(ntohs(address.sin_port));
}

}  // namespace keylease::test
