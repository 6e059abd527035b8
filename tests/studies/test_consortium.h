// The homes of a consortium, on a board that a test supplies.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/digest.h"
#include "base/status.h"
#include "client/studies/consortium.h"
#include "client/studies/masks.h"
#include "tests/support/test_cluster.h"

namespace keylease::studies {

using Indexes = std::vector<size_t>;

inline Indexes MakeRange(size_t begin, size_t end) {
  Indexes indexes(end - begin);
  std::iota(indexes.begin(), indexes.end(), begin);
  return indexes;
}

MATCHER_P2(HasError, code, message_part, "") {
  return HasErrorCode(arg, code) &&
         std::string(arg.message()).find(message_part) != std::string::npos;
}

// Site i contributes the two values 2^(i - 20) and -0.5, so a total shows exactly who is in it.
class TestConsortium {
 public:
  TestConsortium(std::shared_ptr<Board> board, std::string id, size_t site_count)
      : board_(std::move(board)), id_(std::move(id)) {
    for (size_t site = 0; site < site_count; ++site) {
      identities_.push_back(InitializeMember(GetHome(site), fmt::format("site{}", site)).value());
    }
  }

  std::filesystem::path GetHome(size_t site) const {
    return directory_.GetPath() / std::to_string(site);
  }
  // As a new process would.
  std::unique_ptr<Consortium> OpenSite(size_t site) const {
    return std::make_unique<Consortium>(board_, id_, GetHome(site));
  }
  MemberKeys LoadKeys(size_t site) const { return MemberKeys::Load(GetHome(site)).value(); }

  std::vector<v1::MemberIdentity> ListIdentities(const Indexes& sites) const {
    std::vector<v1::MemberIdentity> identities;
    for (const size_t site : sites) identities.push_back(identities_[site]);
    return identities;
  }

  // Until none has a step. Returns the refusals of the last pass by site.
  std::map<size_t, std::string> SyncSites(const Indexes& sites, bool allows_overlap = false) const {
    for (int pass = 0; pass < 20; ++pass) {
      std::map<size_t, std::string> refusals;
      size_t step_count = 0;
      for (const size_t site : sites) {
        SyncReport report;
        test::ThrowIfError(OpenSite(site)->Sync("", allows_overlap, report));
        step_count += report.steps.size();
        for (const auto& [name, reason] : report.refusals)
          refusals[site] += fmt::format("{}: {}", name, reason);
      }
      if (step_count == 0) return refusals;
    }
    throw std::runtime_error("the holders never finish their steps");
  }

  void GenerateKeys(const Indexes& holders, uint32_t threshold) const {
    test::ThrowIfError(StartGeneration(*board_, id_, ListIdentities(holders), threshold).status());
    SyncSites(holders);
  }

  StudyOptions MakeOptions(const std::string& name, const Indexes& members) const {
    return {.name = name,
            .analysis_json = R"({"type": "totals", "length": 2})",
            .members = ListIdentities(members),
            .min_members = kMinMemberCount};
  }

  absl::Status Contribute(const Study& study, size_t site) const {
    const auto consortium = OpenSite(site);
    KL_RETURN_IF_ERROR(
        consortium->JoinStudy(study.GetName(), EncodeHex(study.GetDigest())).status());
    return consortium->ContributeValues(
        study, std::vector{std::ldexp(1.0, static_cast<int>(site) - 20), -0.5});
  }

  // All sites are its members, and `contributors` contribute.
  Study StartStudy(const std::string& name, const Indexes& contributors) const {
    Study study = CreateStudy(*board_, MakeOptions(name, MakeRange(0, identities_.size()))).value();
    for (const size_t site : contributors) test::ThrowIfError(Contribute(study, site));
    return study;
  }

  // The sites in the totals that `recipient` opens.
  absl::StatusOr<Indexes> OpenSites(const Study& study, size_t recipient = 0) const {
    KL_ASSIGN_OR_RETURN(const StudyResult result,
                        OpenSite(recipient)->GetResult(study, /*waits=*/false));
    const std::vector<double>& totals = result.table.columns.front().numbers;
    const double bits = std::ldexp(totals[0], 20);
    Indexes sites = MakeRange(0, identities_.size());
    std::erase_if(sites,
                  [&](size_t site) { return (static_cast<uint64_t>(bits) >> site & 1) == 0; });
    EXPECT_EQ(bits, std::floor(bits));
    EXPECT_EQ(totals[1], -0.5 * static_cast<double>(sites.size()));
    EXPECT_EQ(result.contributors.size(), sites.size());
    return sites;
  }

 private:
  const test::TemporaryDirectory directory_;
  const std::shared_ptr<Board> board_;
  const std::string id_;
  std::vector<v1::MemberIdentity> identities_;
};

}  // namespace keylease::studies
