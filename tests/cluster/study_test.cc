// What the gateways refuse to store for a study, and what each role may call.
#include "client/client.h"
#include "deployment/authority/tenants.h"
#include "tests/studies/test_consortium.h"

namespace keylease::studies {
namespace {

using enum ErrorCode;

class StudyServiceTest : public ::testing::Test {
 protected:
  StudyServiceTest() { sites_.GenerateKeys({0, 1, 2}, 2); }

  std::shared_ptr<client::Client> OpenClient(TenantRole role) const {
    const std::filesystem::path home = directory_.GetPath() / GetTenantRoleName(role);
    test::ThrowIfError(deployment::IssueTenantCertificate(cluster_.GetClient(), "network", home,
                                                          kDefaultCertificateValidity, role)
                           .status());
    return client::Client::Open(home).value();
  }

  const test::TestCluster cluster_;
  const test::TemporaryDirectory directory_;
  const std::string id_ = deployment::ReadHomeTenantId(cluster_.CreateTenant("network")).value();
  const std::shared_ptr<Board> board_ = CreateGatewayBoard(OpenClient(TenantRole::kAdmin));
  const TestConsortium sites_{board_, id_, 4};
};

TEST_F(StudyServiceTest, StoresOnlyMessagesThatTheirSenderHasSignedForTheStudy) {
  const Study study = sites_.StartStudy("sum", {1, 2, 3});
  const MemberKeys keys = sites_.LoadKeys(0);
  const MessageWithPayload valid = MaskContribution(study, 1, keys, 0, Words(2)).value();
  const auto put_changed = [&](const std::function<void(v1::StudyMessage&)>& change) {
    v1::StudyMessage body = valid.message.body;
    change(body);
    return board_->PutMessage(Message::Create(body, &keys.signing_key), valid.payload);
  };
  EXPECT_THAT(put_changed([](auto& body) { body.set_sender_index(1); }),
              HasError(kVerificationFailed, "signature"));
  EXPECT_THAT(put_changed([](auto& body) { body.set_sender_index(4); }),
              HasError(kVerificationFailed, "no listed sender"));
  EXPECT_THAT(put_changed([](auto& body) { body.set_round(2); }),
              HasError(kVerificationFailed, "max_rounds"));
  EXPECT_THAT(put_changed([](auto& body) { body.set_context_digest("other"); }),
              HasError(kVerificationFailed, "another study"));
  EXPECT_THAT(put_changed([](auto& body) { body.set_study_name("../sum"); }),
              HasError(kInvalidArgument, "study name"));
  EXPECT_THAT(put_changed([](auto& body) { body.set_study_name("absent"); }),
              HasError(kNotFound, "study absent"));
  // It would block the closed round for ever.
  EXPECT_THAT(put_changed([](auto& body) {
                body.mutable_contribution()->set_encapsulated_keys(1,
                                                                   std::string(kCurveKeySize, 0));
              }),
              HasError(kVerificationFailed, "X25519"));
  std::string flipped = valid.payload;
  flipped[7] ^= 1;
  EXPECT_THAT(board_->PutMessage(valid.message, flipped), HasError(kVerificationFailed, "payload"));

  ASSERT_TRUE(sites_.Contribute(study, 0).ok());
  EXPECT_THAT(board_->PutMessage(valid.message, valid.payload),
              HasError(kAlreadyExists, "contribution-000"));
  sites_.SyncSites({0, 1, 2});
  EXPECT_EQ(sites_.OpenSites(study).value(), MakeRange(0, 4));
  EXPECT_THAT(board_->ReadPayloads("sum", 1, {"../messages/keys/0001/holders"}).status(),
              HasError(kNotFound, "no payload"));
}

// Runs an action between a client's decision and the upload of its first message.
class DelayingBoard final : public Board {
 public:
  DelayingBoard(Board& board, std::function<void()> action)
      : board_(board), action_(std::move(action)) {}

  absl::Status PutMessage(const Message& message, std::string payload) override {
    if (action_) std::exchange(action_, nullptr)();
    return board_.PutMessage(message, std::move(payload));
  }
  absl::StatusOr<std::vector<Message>> ListMessages(const std::string& prefix) override {
    return board_.ListMessages(prefix);
  }
  absl::StatusOr<std::vector<std::string>> ReadPayloads(
      const std::string& name, uint32_t round, const std::vector<std::string>& paths) override {
    return board_.ReadPayloads(name, round, paths);
  }
  absl::Status DeleteStudy(const std::string& name) override { return board_.DeleteStudy(name); }

 private:
  Board& board_;
  std::function<void()> action_;
};

TEST_F(StudyServiceTest, AContributionThatFollowsTheClosureIsNotConfirmed) {
  const Study study = sites_.StartStudy("sum", {0, 1, 2});
  const auto close = [&] { test::ThrowIfError(CloseStudy(*board_, study, false)); };
  Consortium member(std::make_shared<DelayingBoard>(*board_, close), id_, sites_.GetHome(3));
  ASSERT_TRUE(member.JoinStudy("sum", EncodeHex(study.GetDigest())).ok());
  EXPECT_THAT(member.ContributeValues(study, std::vector{1.0, 2.0}),
              HasError(kFailedPrecondition, "closed without this member"));
}

TEST_F(StudyServiceTest, AClosureIncludesAContributionThatWasConfirmedMeanwhile) {
  const Study study = sites_.StartStudy("sum", {0, 1, 2});
  DelayingBoard board(*board_, [&] { test::ThrowIfError(sites_.Contribute(study, 3)); });
  ASSERT_EQ(CloseStudy(board, study, false), absl::OkStatus());
  sites_.SyncSites({0, 1, 2});
  EXPECT_EQ(sites_.OpenSites(study).value(), MakeRange(0, 4));
}

TEST_F(StudyServiceTest, EveryListingContinuesBeyondOnePage) {
  constexpr size_t kCount = 130;
  v1::StudyMessage body = board_->ListMessages(GetHolderListPath(1)).value().front().body;
  for (size_t index = 0; index < kCount; ++index) {
    test::ThrowIfError(
        CreateStudy(*board_, sites_.MakeOptions(fmt::format("sum{}", index), {0, 1, 2})).status());
  }
  for (size_t index = 0; index < kCount; ++index) {
    body.set_generation(index + 2);
    test::ThrowIfError(board_->PutMessage(Message::Create(body, nullptr), ""));
  }
  EXPECT_EQ(board_->ListMessages(kDefinitionRoot).value().size(), kCount);
  EXPECT_EQ(GenerationSetup::ListAll(*board_).value().size(), kCount + 1);
  EXPECT_EQ(board_->ListMessages("").value().size(), 2 * kCount + 7);
}

TEST_F(StudyServiceTest, EachRoleAndTenantReachesOnlyItsOwnCalls) {
  const Study study = sites_.StartStudy("sum", {0, 1, 2});
  const auto member = OpenClient(TenantRole::kMember);
  const auto member_board = CreateGatewayBoard(member);
  const auto is_denied = HasError(kPermissionDenied, "role member");
  EXPECT_TRUE(ReadStudy(*member_board, "sum").ok());
  EXPECT_THAT(CloseStudy(*member_board, study, false), is_denied);
  EXPECT_THAT(member_board->DeleteStudy("sum"), is_denied);
  EXPECT_THAT(CreateStudy(*member_board, sites_.MakeOptions("own", {0, 1, 2})).status(), is_denied);
  EXPECT_THAT(StartGeneration(*member_board, id_, sites_.ListIdentities({1, 2, 3}), 2).status(),
              is_denied);
  EXPECT_THAT(member->GetTenant().status(), is_denied);
  EXPECT_THAT(member->GetJobService().List({}).status(), is_denied);
  EXPECT_THAT(CreateGatewayBoard(OpenClient(TenantRole::kSubmit))->ListMessages("").status(),
              HasError(kPermissionDenied, "role submit"));

  const auto other =
      CreateGatewayBoard(client::Client::Open(cluster_.CreateTenant("other")).value());
  EXPECT_THAT(other->ListMessages("").value(), ::testing::IsEmpty());
  EXPECT_THAT(other->PutMessage(study.GetMessage(), ""),
              HasError(kInvalidArgument, "another consortium"));
}

}  // namespace
}  // namespace keylease::studies
