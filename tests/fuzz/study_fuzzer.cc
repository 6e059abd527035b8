// An edited message of a finished study is refused or read, even if its sender has signed it. No
// edit without a signature changes the result, or the content of a delivery.
#include "client/studies/delivery.h"
#include "tests/fuzz/message_edits.h"
#include "tests/studies/memory_board.h"
#include "tests/studies/test_consortium.h"

namespace keylease::fuzz {
namespace {

using studies::Message;

constexpr size_t kSiteCount = 4;

// Every site is a holder and a contributor.
struct FinishedStudy {
  FinishedStudy() {
    sites.GenerateKeys(everyone, 2);
    const studies::Study study = sites.StartStudy("sum", everyone);
    sites.SyncSites(everyone);
    Require(sites.OpenSites(study).value() == everyone, "the unedited study has every site");
    objects = board->objects;
    for (const size_t site : everyone) keys.push_back(sites.LoadKeys(site));
  }

  const studies::Indexes everyone = studies::MakeRange(0, kSiteCount);
  const std::shared_ptr<studies::MemoryBoard> board = std::make_shared<studies::MemoryBoard>();
  const studies::TestConsortium sites{board, "network", kSiteCount};
  std::map<std::string, studies::MessageWithPayload> objects;
  std::vector<studies::MemberKeys> keys;
};

// What a gateway verifies, without a signature by which to refuse it first.
void VerifyAsGateway(const Message& message) {
  studies::VerifyExchangeKeys(message.body).IgnoreError();
  if (message.body.has_holder_list()) studies::Committee::Parse(message).IgnoreError();
  if (!message.body.has_definition()) return;
  const absl::StatusOr<studies::Study> study = studies::Study::Parse(message);
  if (!study.ok()) return;
  Require(study->GetReservedBytes() >= study->GetPayloadSize(), "a study reserves its payloads");
  studies::ParseAnalysis(*study).IgnoreError();
}

void FuzzMessage(FuzzInput& input, FinishedStudy& finished) {
  finished.board->objects = finished.objects;
  auto& [message, payload] =
      std::next(finished.board->objects.begin(),
                static_cast<ptrdiff_t>(input.ReadByte() % finished.objects.size()))
          ->second;
  const bool is_signed = input.ReadByte() % 2 == 1;
  v1::StudyMessage body = message.body;
  EditMessage(input, body);
  input.ApplyEdits(payload);
  const SigningKey& key = finished.keys[body.sender_index() % kSiteCount].signing_key;
  v1::SignedStudyMessage stored = message.stored;
  if (is_signed) stored = Message::Create(body, body.has_sender_index() ? &key : nullptr).stored;
  stored.set_body(body.SerializeAsString());
  const absl::StatusOr<Message> edited = Message::Parse(stored);
  if (!edited.ok()) return;
  VerifyAsGateway(*edited);
  // As a gateway does, the board stores a message under its own path.
  studies::MessageWithPayload object{*edited, payload};
  finished.board->objects.erase(message.GetPath());
  finished.board->objects[edited->GetPath()] = std::move(object);

  studies::GenerationSetup::ListAll(*finished.board).IgnoreError();
  const auto site = finished.sites.OpenSite(0);
  const absl::StatusOr<studies::Study> study = site->GetStudy("sum");
  if (!study.ok()) return;
  site->GetStatus(*study).IgnoreError();
  const absl::StatusOr<studies::StudyResult> result = site->GetResult(*study, /*waits=*/false);
  if (!result.ok()) return;
  Require(result->table.columns[0].numbers == std::vector{15 * 0x1p-20, -2.0},
          "an opened result has the approved contributions");
}

void FuzzDelivery(FuzzInput& input, const FinishedStudy& finished) {
  const studies::MemberKeys& sender = finished.keys[0];
  const studies::MemberKeys& recipient = finished.keys[1];
  v1::Delivery::Content content;
  content.set_rows("risk\n0.5\n");
  v1::Delivery delivery;
  delivery.ParseFromString(
      studies::SealDelivery(sender, recipient.MakeIdentity("registry"), content).value());
  EditMessage(input, delivery);
  std::string bytes = delivery.SerializeAsString();
  input.ApplyEdits(bytes);
  v1::MemberIdentity identity = sender.MakeIdentity("hospital");
  EditMessage(input, identity);
  studies::SealDelivery(recipient, identity, content).IgnoreError();
  const auto opened = studies::OpenDelivery(recipient, identity, bytes);
  Require(!opened.ok() || opened->SerializeAsString() == content.SerializeAsString(),
          "an opened delivery has the sender's content");
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  static keylease::fuzz::FinishedStudy finished;
  keylease::fuzz::FuzzInput input(data, size);
  if (input.ReadByte() % 8 == 0) {
    keylease::fuzz::FuzzDelivery(input, finished);
  } else {
    keylease::fuzz::FuzzMessage(input, finished);
  }
  return 0;
}
