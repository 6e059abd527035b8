#include "ledger/ledger.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "base/deterministic_serialization.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "ledger/certificate_set.h"
#include "tenancy/key_restrictions.h"
#include "tenancy/retention_period.h"

namespace keylease::ledger {
namespace {

// As many as a tenant's record can hold.
constexpr size_t kMaxPublishedTargetCount = 1024;
// Each has up to 112 bytes.
constexpr size_t kMaxStudyClosureCount = 128;

template <typename Value>
bool MergeMap(const google::protobuf::Map<std::string, Value>& source,
              google::protobuf::Map<std::string, Value>& target,
              bool (*merge_value)(const Value&, Value&)) {
  const size_t previous_size = target.size();
  bool is_changed = false;
  for (const auto& [key, value] : source) is_changed |= merge_value(value, target[key]);
  return is_changed || target.size() != previous_size;
}

template <typename Source>
void ShortenPeriods(const Source& source, v1::RetentionPeriods& target) {
  const auto get_shorter = [](uint64_t left_s, uint64_t right_s) {
    return GetLongerPeriod(left_s, right_s) == left_s ? right_s : left_s;
  };
  target.set_retention_s(get_shorter(target.retention_s(), source.retention_s()));
  target.set_audit_retention_s(get_shorter(target.audit_retention_s(), source.audit_retention_s()));
}

// The later revision decides. Two histories may have given one revision different periods.
bool MergeRetention(const v1::Ledger::Tenant& source, v1::Ledger::Tenant& target) {
  if (source.retention_revision() == 0 ||
      source.retention_revision() < target.retention_revision()) {
    return false;
  }
  const v1::RetentionPeriods previous_shortest = GetShortestPeriods(target);
  v1::RetentionPeriods shortest = GetShortestPeriods(source);
  bool is_changed = true;
  if (source.retention_revision() == target.retention_revision()) {
    ShortenPeriods(previous_shortest, shortest);
    is_changed = ExtendPeriods(source, target) || !HaveEqualPeriods(shortest, previous_shortest);
  } else {
    target.set_retention_revision(source.retention_revision());
    target.set_retention_s(source.retention_s());
    target.set_audit_retention_s(source.audit_retention_s());
  }
  target.clear_shortest_periods();
  if (!HaveEqualPeriods(shortest, target)) *target.mutable_shortest_periods() = shortest;
  return is_changed;
}

// Keeps the least identifiers, so that the limit does not depend on the order of the merges.
bool MergePublishedTargets(const v1::Ledger::Tenant& source, v1::Ledger::Tenant& target) {
  auto& target_ids = *target.mutable_published_target_ids();
  std::set<std::string> ids(target_ids.begin(), target_ids.end());
  ids.insert(source.published_target_ids().begin(), source.published_target_ids().end());
  while (ids.size() > kMaxPublishedTargetCount) ids.erase(std::prev(ids.end()));
  if (std::ranges::equal(ids, target_ids)) return false;
  target_ids.Assign(ids.begin(), ids.end());
  return true;
}

// Keeps the latest ones, so that the limit does not depend on the order of the merges.
bool MergeStudyClosures(const v1::Ledger::Tenant& source, v1::Ledger::Tenant& target) {
  if (source.study_closures().empty()) return false;
  const auto get_key = [](const v1::StudyClosure& closure) {
    return std::tuple(closure.unix_ms(), closure.study_digest(), closure.contributor_bits());
  };
  auto& target_closures = *target.mutable_study_closures();
  std::vector<v1::StudyClosure> closures(target_closures.begin(), target_closures.end());
  closures.insert(closures.end(), source.study_closures().begin(), source.study_closures().end());
  std::ranges::sort(closures, std::greater(), get_key);
  closures.erase(std::ranges::unique(closures, {}, get_key).begin(), closures.end());
  closures.resize(std::min(closures.size(), kMaxStudyClosureCount));
  if (std::ranges::equal(closures, target_closures, {}, get_key, get_key)) return false;
  target_closures.Assign(closures.begin(), closures.end());
  return true;
}

bool MergeWithdrawal(const v1::Ledger::Withdrawal& source, v1::Ledger::Withdrawal& target) {
  // The first withdrawal counts, so that a repetition spares later publications.
  const auto get_order = [](const v1::Ledger::Withdrawal& withdrawal) {
    return std::tuple(withdrawal.is_republished(), !withdrawal.digest().empty(),
                      ~withdrawal.withdrawn_unix_ms());
  };
  if (get_order(source) <= get_order(target)) return false;
  target = source;
  return true;
}

}  // namespace

v1::RetentionPeriods GetShortestPeriods(const v1::Ledger::Tenant& facts) {
  v1::RetentionPeriods periods;
  periods.set_revision(facts.retention_revision());
  periods.set_retention_s(facts.retention_s());
  periods.set_audit_retention_s(facts.audit_retention_s());
  if (facts.shortest_periods().revision() == facts.retention_revision()) {
    ShortenPeriods(facts.shortest_periods(), periods);
  }
  return periods;
}

bool IsClosedWithout(const v1::Ledger::Tenant& facts, const std::string& study_digest,
                     uint32_t member_index) {
  bool is_closed = false;
  for (const v1::StudyClosure& closure : facts.study_closures()) {
    if (closure.study_digest() != study_digest) continue;
    const std::string& bits = closure.contributor_bits();
    if (member_index / 8 < bits.size() && (bits[member_index / 8] >> member_index % 8 & 1) != 0) {
      return false;
    }
    is_closed = true;
  }
  return is_closed;
}

bool MergeTenantFacts(const v1::Ledger::Tenant& source, v1::Ledger::Tenant& target) {
  const auto get_scalars = [&] {
    return std::tuple(target.generation(), target.has_submit_certificate(), target.is_deleted());
  };
  const auto previous_scalars = get_scalars();
  target.set_generation(std::max(target.generation(), source.generation()));
  target.set_has_submit_certificate(target.has_submit_certificate() ||
                                    source.has_submit_certificate());
  target.set_is_deleted(target.is_deleted() || source.is_deleted());
  bool is_changed = get_scalars() != previous_scalars;
  is_changed |=
      MergeCommittedRestrictions(source.key_restrictions(), *target.mutable_key_restrictions());
  is_changed |= MergeRetention(source, target);
  is_changed |= MergePublishedTargets(source, target);
  is_changed |= MergeStudyClosures(source, target);
  is_changed |= MergeCertificates(source.certificate_set(), *target.mutable_certificate_set());
  return is_changed;
}

bool MergeNodeCertificates(const v1::NodeCertificates& source, v1::NodeCertificates& target) {
  return MergeMap(source.nodes(), *target.mutable_nodes(),
                  &MergeCertificates<v1::CertificateSet, v1::CertificateSet>);
}

bool MergeLedger(const v1::Ledger& source, v1::Ledger& target) {
  bool is_changed = MergeMap(source.tenants(), *target.mutable_tenants(), MergeTenantFacts);
  is_changed |= MergeMap(source.nodes_by_authority(), *target.mutable_nodes_by_authority(),
                         MergeNodeCertificates);
  is_changed |= MergeMap(source.withdrawals(), *target.mutable_withdrawals(), MergeWithdrawal);
  return is_changed;
}

// The file has the message, followed by its SHA-256.
absl::StatusOr<v1::Ledger> ReadLedgerFile(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string file, ReadFile(path));
  const std::string_view bytes(file.data(), file.size() - std::min(file.size(), kDigestSize));
  if (!file.ends_with(ComputeDigest(bytes))) {
    return MakeError(ErrorCode::kDataLoss, QuoteText(path.string()) + " is corrupt");
  }
  return ParseVersioned<v1::Ledger, kLedgerVersion>(QuoteText(path.string()), bytes);
}

absl::Status WriteLedgerFile(const std::filesystem::path& path, v1::Ledger ledger) {
  ledger.set_format_version(kLedgerVersion);
  const std::string bytes = SerializeDeterministically(ledger);
  return WriteFileAtomically(path, bytes + ComputeDigest(bytes));
}

}  // namespace keylease::ledger
