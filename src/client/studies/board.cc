#include "client/studies/board.h"

#include "client/client.h"

namespace keylease::studies {
namespace {

using Calls = client::GatewayPool::Calls;

class GatewayBoard final : public Board {
 public:
  explicit GatewayBoard(std::shared_ptr<client::Client> client)
      : client_(std::move(client)), gateways_(client_->GetGatewayPool()) {}

  absl::Status PutMessage(const Message& message, std::string payload) override {
    v1::PutStudyMessageRequest request;
    *request.mutable_message() = message.stored;
    request.set_payload(std::move(payload));
    return gateways_.Call(&Calls::PutStudyMessage, std::move(request)).status();
  }

  absl::StatusOr<std::vector<Message>> ListMessages(const std::string& prefix) override {
    std::vector<Message> messages;
    v1::ListStudyMessagesRequest request;
    request.set_prefix(prefix);
    do {
      KL_ASSIGN_OR_RETURN(auto page, gateways_.Call(&Calls::ListStudyMessages, request));
      for (v1::SignedStudyMessage& stored : *page.mutable_messages()) {
        KL_ASSIGN_OR_RETURN(messages.emplace_back(), Message::Parse(std::move(stored)));
      }
      request.set_start_after(page.next_start_after());
    } while (!request.start_after().empty());
    return messages;
  }

  absl::StatusOr<std::vector<std::string>> ReadPayloads(
      const std::string& study_name, uint32_t round,
      const std::vector<std::string>& paths) override {
    v1::ReadStudyPayloadsRequest request;
    request.set_study_name(study_name);
    request.set_round(round);
    request.mutable_paths()->Assign(paths.begin(), paths.end());
    KL_ASSIGN_OR_RETURN(auto response, gateways_.Call(&Calls::ReadStudyPayloads, request));
    return std::vector<std::string>(std::make_move_iterator(response.mutable_payloads()->begin()),
                                    std::make_move_iterator(response.mutable_payloads()->end()));
  }

  absl::Status DeleteStudy(const std::string& study_name) override {
    v1::DeleteStudyRequest request;
    request.set_study_name(study_name);
    return gateways_.Call(&Calls::DeleteStudy, request).status();
  }

 private:
  const std::shared_ptr<client::Client> client_;
  client::GatewayPool& gateways_;
};

}  // namespace

std::shared_ptr<Board> CreateGatewayBoard(std::shared_ptr<client::Client> client) {
  return std::make_shared<GatewayBoard>(std::move(client));
}

}  // namespace keylease::studies
