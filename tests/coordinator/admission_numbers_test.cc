#include "coordinator/admission_numbers.h"

#include <gtest/gtest.h>

namespace keylease::coordinator {
namespace {

v1::JobRecord MakeJob(const std::string& admission_number, uint64_t input_bytes) {
  v1::JobRecord job;
  job.mutable_header()->mutable_identity()->set_tenant("north");
  job.set_admission_number(admission_number);
  job.add_inputs()->set_size(input_bytes);
  return job;
}

TEST(AdmissionNumbersTest, UnreferencedUploadsCountUntilTheLowWatermarkPassesThem) {
  AdmissionNumbers admission_numbers(1);
  const std::string oldest_admission_number = admission_numbers.IssueAdmissionNumber();
  const std::string job_admission_number = admission_numbers.IssueAdmissionNumber();
  const std::string abandoned_admission_number = admission_numbers.IssueAdmissionNumber();
  admission_numbers.ChargeUpload("north", job_admission_number, 100);
  admission_numbers.ChargeUpload("north", job_admission_number, 100);
  admission_numbers.ChargeUpload("north", abandoned_admission_number, 7);
  EXPECT_EQ(admission_numbers.GetAdmissionNumberBytes(job_admission_number), 200);
  EXPECT_EQ(admission_numbers.GetTenantBytes("south"), 0);

  admission_numbers.ReleaseJobAdmissionNumber(MakeJob(job_admission_number, 100));
  admission_numbers.ReleaseAdmissionNumber(abandoned_admission_number);
  EXPECT_EQ(admission_numbers.GetTenantBytes("north"), 107);
  admission_numbers.ReleaseAdmissionNumber(oldest_admission_number);
  EXPECT_EQ(admission_numbers.GetTenantBytes("north"), 0);
}

TEST(AdmissionNumbersTest, TheOpenJobOfAnEarlierEpochCountsUntilItsOutcome) {
  const v1::JobRecord job = MakeJob(AdmissionNumbers(1).IssueAdmissionNumber(), 100);
  AdmissionNumbers admission_numbers(2);
  admission_numbers.HoldJobAdmissionNumber(job);
  EXPECT_EQ(admission_numbers.GetLowWatermark(), job.admission_number());
  EXPECT_EQ(admission_numbers.GetTenantBytes("north"), 100);
  admission_numbers.ReleaseJobAdmissionNumber(job);
  EXPECT_EQ(admission_numbers.GetTenantBytes("north"), 0);
}

}  // namespace
}  // namespace keylease::coordinator
