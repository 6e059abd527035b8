// Where the parties of a consortium exchange their messages. No promise but progress relies on it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tenancy/study_messages.h"

namespace keylease::client {
class Client;
}

namespace keylease::studies {

// Thread-safe.
class Board {
 public:
  virtual ~Board() = default;

  // Fails with ALREADY_EXISTS if the path has another message.
  virtual absl::Status PutMessage(const Message& message, std::string payload) = 0;
  // Returns those whose path starts with `prefix`, in order of path.
  virtual absl::StatusOr<std::vector<Message>> ListMessages(const std::string& prefix) = 0;
  // The payloads must have at most kMaxPayloadBytes together.
  virtual absl::StatusOr<std::vector<std::string>> ReadPayloads(
      const std::string& study_name, uint32_t round, const std::vector<std::string>& paths) = 0;
  virtual absl::Status DeleteStudy(const std::string& study_name) = 0;
};

// `client` has a certificate of the consortium.
std::shared_ptr<Board> CreateGatewayBoard(std::shared_ptr<client::Client> client);

}  // namespace keylease::studies
